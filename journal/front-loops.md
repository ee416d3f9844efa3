# Loops for the clients' connections

**Problem.** With [one loop](one-loop-a-node.md), a node of two cores used about 1.4 of them, and its loop 0.95. At twice the peak,
reading and refusing the excess took the loop's time from the queries: goodput fell to 56 to 70%, and the excess waited for seconds.

**The design.** An edge has *fronts*: loops that own the clients' sockets, and do HTTP, WebSocket, JSON, tokens and refusals. A query
crosses to the node's loop and back over a `Bridge`, in batches. The fronts share one shedder, one budget of bytes and one count of
connections. No protocol code runs on them, so the simulator is as it was, and its tests of HTTP put both ends of the bridge on one loop.

## Trials

```sh
FLOTILLA_JAVA_OPTS="-XX:ActiveProcessorCount=2 -Dflotilla.fronts=2" bin/flotilla up --detach
FLOTILLA_JAVA_OPTS="-XX:+UseZGC -Xms8g -Xmx8g" bin/flotilla bench overload \
  --databases 10000 --lifecycles 100 --seconds 15 --threads 12 --queries 500000
```

Between the two commands, `taskset` gave each site's node its own cores, but for its compilers' threads. The generator had 16 more, on an
otherwise idle virtual machine of 32. Rows marked * offered each rate for 10 s. Waits are in ms, and no run had an election.

| Cores | Design; commit | Peak | At 70%: p50; p99 | At twice: goodput | Refusals' median wait |
|---|---|---|---|---|---|
| 2 | One loop; 5b2fabd | 23,520; 22,879; 22,018 | 4.3 to 7.5; 137 to 213 | 56; 67; 70% | 2,236; 413; 253 |
| | One front; 7254fd8 | 31,733 | 3.9; 66 | 110% | 2,059 |
| | **Two fronts**; 7dc56c8, in turn with the first row | 29,353; 27,419; 28,949 | 4.6; 104 to 137 | 92; 116; 101% | 71; 20; 27 |
| | The same at 7254fd8, on the machine of the second row | 30,435 | 2.5; 40 | 139% | 13 |
| 4 | One loop * | 33,827 | 3.2; 208 | 56% | 2,275 |
| | One front, the first shedder *; c33f817 | 46,086 | 2.3; 156 | 50% | 3,635 |
| | Two fronts, the first shedder * | 50,982 | 2.2; 55 | 114% | 341 |
| | **Two fronts**; 7254fd8 and 7dc56c8 | 42,327; 41,281 | 2.4, 2.6; 90, 34 | 144; 132% | 4.9; 6.7 |
| | Three fronts, with ZGC | 42,428 | 2.8; 34 | 124% | 1.9 |
| 1 | One loop, before the bridge * | 19,753 | 3.3; 30 | 69% | 185 |
| | **No front** *; and at 7dc56c8 | 19,301; 16,022 | 4.4, 8.1; 48, 113 | 75; 66% | 22; 58 |
| | One front, the first shedder * | 17,925 | 8.8; 92 | 95% | 1,418 |
| | Two fronts; 7dc56c8 | 16,544 | 9.5; 66 | 91% | 1,127 |

Only the first and third rows are repeated and alternate. The others come from three machines of one kind, whose peaks differ by up to a fifth.
Goodput can pass 100%, because the peak is that of 256 clients, and a flood forms larger batches.

**Two cores and more get two fronts.** The peak rose by a quarter, and goodput holds. **One core gets none:** fronts keep its goodput,
but only by leaving the excess to wait, and its median wait at 70% is longer.

Fronts cost something where they have no core to run on. Under `bin/compare`, five nodes share 4 cores. Two runs each:

| Fronts | 32 clients: CPU µs a query | p99 | 256 clients: CPU | p99 |
|---|---|---|---|---|
| None | 150; 141 | 5.1; 4.7 | 128; 101 | 39; 26 |
| One | 209; 171 | 6.9; 5.2 | 114; 101 | 23; 21 |
| Two | 257; 194 | 8.5; 6.4 | 135; 105 | 30; 24 |

So `flotilla up` gave its nodes none on a machine with under two cores for each. It now [divides the cores](main-job.md) among the hosts.

## Wrong guesses

- **That one front would do.** A refusal was thought to cost a fifth of a query. On the front it costs about as much as an answer, since
  both are mostly a read, a write and HTTP. A front is as busy as the node's loop at the peak, so twice the peak needs two.
- **That the shedder should time the whole round trip** from the front to the node's loop. When the front itself was behind, it refused two
  queries in three, which saved it nothing, while the node's loop was half idle. Now only the node's loop is timed.

## What still limits it

- The first seconds of a flood. The shedder waits for its signs, and the clients open thousands of connections, so the refusals' p99 is about 1 s.
- Cheap queries. With no writes, two cores peak at 41,938, and the fronts cannot read twice that. Goodput was 122%, but the excess waited 2 s.
- Cores that are taken away. Once, the virtual machine's cores spent 270 s waiting for their host's. Goodput was
  26%, and requests timed out. With 97 and 20 s of such waiting it was 99 and 109%.

Refusing before the body is decoded was only reasoned about: decoding is 5% of a front's time, and only the body shows that a stream is already open.
