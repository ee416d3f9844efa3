# SQL on the loop, and what is left above the limit

**Problem.** A query cost f6cb6e1 93 to 99 µs of CPU, and PostgreSQL, with one copy, 82 to 84. A prototype with three replicas and no features cost a third of that.
[Changing one thing at a time](cost-of-a-query.md) had shown nothing, since the cost was the cold cache lines of every layer together.

**The design** is in [architecture.md](../docs/internals/architecture.md#a-query). The other parts have their own files: [the edge](edge-data-path.md) and [connections](reusing-connections.md).

## The limit

All figures here are single runs of `bin/compare` on an idle machine: 4 cores for the whole cluster, 10,000 databases, 10% writes, and a fifth of the queries
entering at another node. The same code varied by 20% between machines, so only figures in one row can be compared.

| CPU µs a query | 256 clients | 32 clients |
|---|---|---|
| A server that answers without looking: one read and one write of a socket | 12.5 | |
| The prototype, on Netty, with its own lighter client | 36 | 58 |
| Flotilla, warm | 43 to 58 | 71 to 78 |
| f6cb6e1 | 93 to 99 | 152 to 177 |

So the kernel alone allows 320,000 queries a second on those cores, and the prototype's design 110,000. Half of PostgreSQL's cost is 41 µs, which leaves
5 µs for all that the prototype lacks: elections, the sandbox, history, usage, receipts and fair shares.

| Share of the CPU, with 256 clients | % |
|---|---|
| Writing to clients' sockets, which on the loopback includes delivery | 22 |
| Java, on the query's path | 23 |
| SQLite | 16 |
| Raft and the store | 7 |
| Writing the log | 5 |
| Reading sockets | 3.5 |
| Writing to peers | 3 |
| The compiler, in the first two minutes | 5 to 12 |

## Choices

| Choice | Why | Set aside |
|---|---|---|
| A turn on the loop is thrown away whole, and runs again on a worker or with the write lock | Nothing has left the node, so there is nothing to resume or undo. | Moving a half-run statement to a worker, which needs SQLite's stack. |
| A lone read sees the last stored version | It never waits for another request's commit, as 5.5% of reads did. | Reading the newest version behind the output gate. |
| The edge turns JSON into protobuf bytes, and back, with no tree | The engine has one reader and one sink, and stored receipts and idempotency fingerprints stay valid. | Handing JSON to the owner unparsed, as the prototype does. That saves a pass over about 200 bytes each way, and needs a second format of receipt. |
| A stream with no state has its whole meaning in its baton | It outlives a failover and any idle time, at no cost in memory. | Replicating sessions. |

The engine, the parser and the log landed within minutes of each other, so they have a gain only together: from 93 to 65 µs with mixed schemas, and from 99 to 58 with one (77ab982).

## What each later change gave

| Change | Result | Kept? |
|---|---|---|
| Send a turn's answers together, at its end | 67.5 to 48 µs, and 60 to 43, with 256 clients. With 32, 84 to 77, and 78 to 71. Switched on and off inside one warm cluster. | Yes |
| Also read all the ready sockets before running any query | 3 to 4% | No: within noise |
| Keep turns 250 or 500 µs apart, to make batches larger | Worse with 32 clients | No |
| A checkpoint after 1 MiB of changes, not 8 | 70 µs against 75, and 4 to 7 MB copied by a collection against 6 to 11. Side by side on a busy machine. | Yes |
| The parallel collector | About 7% less CPU | No: its full collections outlast a lease |
| ZGC | 66 µs against 53. A read's p99 was 8.5 ms, and then 80. | No |
| A young generation of 24 MiB | Pauses of 6 to 8 ms twice a second, for 8 to 57 ms every 10 s. A read's p99 was 35 ms, against 6 to 10. | No |
| One thread for the collector | Pauses of 13 to 64 ms, against 9 to 39 | No |
| Less inlining | Creates from a cold start rose by a quarter, and the compiler was quiet after 42 s, not 54. Warm, an open loop cost 78 µs against 72, and a read's p99 was 6 to 10 ms against 4 to 5. | No |

Sending together was the surprise. The number of system calls is the same. The likely cause is that each send runs the kernel's network stack and wakes a client, which
evicts the lines that the next query needs; that was not confirmed with counters.

## Wrong guesses

- Less inlining first looked free, at 55 µs against 60. That run warmed up for 45 s, when the usual inlining was still compiling.
- Small young generations were expected to give short pauses. A pause has a floor of about 6 ms when three nodes share four cores.
- A write whose pipeline timed out at the lock could be acknowledged before it was stored. Review found that, not the simulator. `ObjectTest` now holds it.

## What is left

- A warm cluster allocates about 1 KB a query. A third of that is the copy of each page that a write changes.
- A pause of 30 to 50 ms is mostly time in the kernel, and one of 9 to 15 ms has none. The likely cause is the first touch of new regions, which is dear in a virtual machine. Touching
  the whole heap at the start was not tried, since it would make an idle node as large as a busy one.
- The first seconds after the load changes its shape have a read p99 of 14 to 69 ms, against 4 to 6 later. The cause is not known; new connections and recompiling are suspects.
- A node has one loop for all its shards. More cores serve reads on [client loops](front-loops.md), but not writes.
