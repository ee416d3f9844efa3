# From the client's socket to the host

**Problem.** In f6cb6e1 a warm read made 12 KB of garbage and about 30 futures, and Netty's HTTP codec alone cost a
prototype 9 µs of 39. No layer stood out, because the cost was the cold lines that all of them touched.

**The design** is in [architecture.md](../docs/internals/architecture.md#a-query). This file has what was measured, and what was set aside.

## What a read costs

One node that believes it has one core, 3,000 databases, 256 closed-loop clients written in C, reads only. The machine had 32 cores and a load
average of 20 to 40, so times vary by a third between runs, and are about twice a quiet machine's. The counts do not vary.

| A warm read, at e90a6ab | Counted |
|---|---|
| Heap, at the leader's node, with all else that the node did | 170 to 240 B, of which 94 are the object's request |
| The same, answered on a client loop | 440 B, of which the reader's look at the request made 350 |
| Heap, when it enters at another node | 190 B there, and 510 B at the leader. The route and the grant are parsed anew. |
| System calls | one `recvfrom` and one `sendto`, and a share of an `epoll_wait` |

| µs, by async-profiler | With Netty's buffers | With the loop's own |
|---|---|---|
| Kernel | 15.4 | 17.0 |
| `edge` | 1.7 | 2.0 |
| Netty | 3.5 | 2.3 |
| `runtime`: the cache, the scheduler and the clock, with the buffers and readers that every layer uses | 2.3 | 2.6 |

The steps landed beside a new engine and a new log, so only the last has a time of its own. It is one profile each.
What is left in `edge` is mostly cache misses: the table, the key, the `Access`, its route, and the token's expiry.

## Choices

| Choice | Why | Set aside |
|---|---|---|
| Small queries take a *shortcut* past `Request`, `Exchange` and futures | Management calls keep their simple interface. Both ways share the parser and all below `ClientQuery`. | One reused exchange for everything: every route would have to copy what it keeps. |
| The cache's key is the whole method, URL and token | A hit is then the same request. | The signature alone, which saves five lines, but accepts a token whose payload was changed. |
| The route lives in the `Access` | The locator is asked only after a failure. | Asking it each time: a hash of the name and five more cold lines. |
| A failure goes on in a task | A host fails its calls from inside its own loops, and a retry would enter it again. | |
| After a FIN, the first bytes of `HTTP/1.1 ` are sent early | A client that has half-closed and one that has gone both send a FIN. Only the second resets when a byte arrives. | Taking every FIN for a hang-up, which lost answers; or none, which runs abandoned writes. |
| Large frames go in parts, shortest first | Few are then half sent, so the receiver holds little. | Rotation, which has it hold all of them. |
| A detour is a typed call | It is rare, and so serves settlements and look-ups too. | A flag on queries, which leaves those that were in flight at the cut with 504. |

A miss in the cache allocates about 8 KB, and is estimated at 15 µs. With 400,000 tokens at one edge,
a read cost 40 µs where it cost 31 to 35. The cache holds 131,072, in about 100 MB.

The fuzzer found two inputs that our chunk parser took and Netty's refused. Extensions now follow the RFC's grammar, in ASCII, and a trailer may not name the framing.

## Overload

The [shedder](overload.md) counted queries under way. With SQL on the loop there are hardly any: the excess waits in the sockets, and a turn
that reads 2,700 of them runs for 80 ms. Now a turn starts queries for 1 ms, and the rest wait in a line for each account.

A refusal costs a loop a read and a write, which is estimated at half of an answer. So refusing all the excess at twice the peak would leave nothing:
goodput is (1 - 2r) / (1 - r) of the peak, for a refusal that costs r. Refusals therefore get a share of the time.

The node was pinned to one core, and 2,700 connections offered it over twice its peak. The variants took turns in one warm process, four runs of 6 s each.

| Variant | Answered a second: median (range) | Refused a second | Median wait in ms: answered; refused |
|---|---|---|---|
| The peak, with 256 clients | 32,800 (21,300 to 45,700) | | 8 |
| Hardly any refusals | 31,200 (30,300 to 33,000) | 200 | 85; 7 |
| Refusals get 1/12 of the answers' time | 28,100 (25,300 to 32,200) | 2,500 | 89; 1.7 |
| **1/24** | 32,300 (27,700 to 33,300) | 880 | 82; 1.7 |
| 1/12, serving the newest and refusing the oldest | 32,500 (22,900 to 39,400) | 2,100 | 1.5; 1,150 |

The peak's range is too wide to give a percentage to better than a tenth. The waits leave out the client's own queue, where most of the excess stays.
Serving the newest keeps few sockets hot, but its refusals take over a second. It was a patch of three lines, and was not committed.
With 1/12, a second account at 200 queries a second waited 1.7 ms at the median and 12 ms at p99, and was never refused.

### On nodes with client loops

`bench overload` on 12 cores showed a cost that one core had hidden. At twice the peak a refusal came after 362 ms, against 8 in f6cb6e1, and writes were refused three times as often as reads.
Client loops go on answering local reads, so goodput rises, and the node's loop takes the whole excess: writes, and reads from other edges.

The refusals' share was the suspect. One run on a very busy machine, with the share raised to the whole, did not bear that out: no refusal came sooner, though the generator was then itself late.
The client loops refused nothing in it. The node's loop made about 25 turns a second, and refused more queries than it ran. So the next things to try are
refusing on the client loop, before a query crosses, and finding what makes those turns long. [That was done later](admission.md).

## A wrong guess

Allowing half-closure was thought to be one option of Netty's. But Netty takes a socket that waits for nothing out of its epoll set, and later
only modifies the entry, which fails. Small answers worked, and one that filled the socket was cut off. An error in the log of the test of hostile clients showed it.
`WatchedSockets` keeps the socket in the set.
