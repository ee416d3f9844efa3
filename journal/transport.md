# The transport

**Problem.** A failed call must say whether it was sent, because "not sent" can be retried anywhere
and "unknown" cannot. A query may run for 30 s, so time-outs cannot find a paused leader, and the
failover budget is 2 s.

**Finding silence.** All but the last were only reasoned about.

| Option | Verdict |
|---|---|
| TCP keep-alive, or `TCP_USER_TIMEOUT` | A paused process's kernel still acknowledges everything. |
| Ping, and time the pong on the clock | The ping queues behind a 32 MiB message. After a pause of our own, every peer looks dead. |
| A thread and a connection just for liveness | A stuck loop would look alive, and so would a lane that alone is broken. |
| Count ticks of our own loop; any byte is life; the receiver speaks up while bytes arrive | Chosen. A pause of ours is one tick, and a long transfer acknowledges itself. |

A link pings after 100 ms of silence and gives up after 700 ms, plus the round trip seen when it
connected. From 250 ms on it holds new messages back, so that a peer's death makes only the first
250 ms of calls "unknown". The cost of the choice: a loop that stalls for 700 ms is taken for dead.

A call that arrives whole gets no sign of life besides its answer, and one-way messages get one every 250 ms.
A link that carries only those is therefore given up 300 ms later. See [large fleets](large-fleets.md).

**Time-outs.** One sweep of the open calls every 50 ms replaces a timer for each. Netty's map with
`long` keys was set aside on reading it: it probes linearly, so with consecutive tags each removal
walks all the calls in flight.

**Measured** with a throwaway program: two nodes in one JVM, echoing 300 bytes over loopback, on a
32-core machine at a load of about 45. Single runs; CPU is for both ends.

| | Plain | TLS (BoringSSL) |
|---|---|---|
| CPU a call, 32 in flight | 2.2 µs | 4.5 µs |
| CPU a call, 1 in flight | 52 µs | 76 µs |
| A paused peer is noticed after | 727 ms | 661 ms |
| Calls work again after it resumes | 20 ms | 30 ms |

So system calls and wake-ups are nearly the whole cost, and flushing once a turn is what matters.

**Authentication.** The challenge on the fleet's secret stays under TLS. It is the only check on
loopback, and it carries the protocol version. The JDK's own TLS engine was not measured; BoringSSL
was taken because handshakes run on the loop, where a cold interpreter's would stall it.

## Keeping a slow peer's connections

**Problem.** With 322 nodes on seven cores, 82,000 connections were closed as silent and the fleet never became ready. Each close cost both ends new TLS
handshakes, for up to five lanes, on loops that were already late. In a profile of a start with 162 nodes, handshakes were about a quarter of the loops' time.

| Option | Verdict |
|---|---|
| Wait 5 s before giving up, and not 0.7 | That fleet became ready, but a paused leader's calls would fail 4 s later. |
| Fail the calls at 0.7 s, and never close | Only reasoned about. After a long partition the kernel waits up to two minutes between resends, and a proxy may swallow bytes for ever. |
| Keep the old connection, and race a new dial against it | Only reasoned about. It needs no help from the kernel, but still costs a busy peer a handshake, and a link would have two dials. |
| Fail the calls at 0.7 s. Close when `TCP_INFO` shows three resends, or after 5 s. | Chosen. The kernel's acknowledgements, useless for finding a paused process, are just what tells one from a broken network. |

Only the answer to a ping, and not any byte, brings a peer back: old answers can still arrive over a link that is broken one way.
Behind a proxy that acknowledges what it cannot deliver, a dead connection is now replaced after up to 5.7 s, and not 0.7, unless the peer dials in first.
A call that failed as unknown can also arrive up to 5 s later than before, which the network's contract has always allowed.

**Idle peers.** Every peer was visited every 50 ms, which took 12% of the CPU of 322 idle nodes. `Watch` now gives ticks only to peers from which something is
awaited, and visits the others once a second.

**Measured** on real processes in network namespaces, on two cores each of a busy machine, old and new side by side. The figures are seconds until a write at a far edge succeeds.

| | Before | After |
|---|---|---|
| The leader is killed | 0.25, 0.24, 0.32 | 0.24, 0.24, 0.34 |
| It is paused | 0.80, 0.71, 0.67 | 0.76, 0.69, 0.70 |
| Its packets are dropped | 0.70, 0.67, 0.74 | 0.74, 0.71, 0.72 |
| From the healing of a partition of 1, 1.5, 2, 2.5, 3.5 and 8.3 s | 0.81, 0.32, 0.43, 0.44, 0.48, 0.14 | 0.54, 0.39, 0.98, 0.43, 0.45, 0.39 |

**The crowded start is not shown to be cured.** `FortySitesIT` started 322 nodes on eight cores of a machine that did nothing else, alternately at fe855ff3 and e1531115, which also differ in other work.

| Seconds until the fleet is ready | First pair, while the host withheld CPU time | Second | Third |
|---|---|---|---|
| Before | Not ready when stopped, after about 95 | 67 | 49 |
| After | The same | 56 | 51 |

In the first pair, peers were taken to be down for silence 23,254 times before, and 11,338 times after. We expected the old code to fail every run. But both commits start nodes
[more cheaply](imitating-distance.md) than the code that never became ready. With 162 nodes on four cores of a busy machine, single runs took 93 s before, and 73 and 81 s after.
The first handshakes of 80 routing replicas with each other remain, and so do ten dials a second to each peer that has not started yet.
