# One rule of admission

**Problem.** On the rebuilt data path, at twice the peak, a refusal came after 362 ms, and 62% of the writes but 19% of the reads were refused.
Only the node's loop refused, so only queries that had crossed to it were refused: writes, and reads for other nodes. The refusals had a ration of its time, and the
rest of the flood waited at the clients. The soaks also saw 429 from nodes that were catching up on 200 transactions a second.

The rule is in [Architecture](../docs/internals/queries.md#overload).

## Choices

| Choice | Why | Set aside |
|---|---|---|
| The loop publishes the length of line at which an account is refused, and the client's loop reads it | Nothing crosses only to be refused, and reads and writes fare alike. It costs goodput: some of the refused reads would have been answered. [They now are.](customers-run.md#the-hottest-databases-leader) | Counting queries under way, as f6cb6e1 did: distant and slow queries then look like a crowd. |
| A refusal is written from bytes that are ready | In a profile, 3% of the queries were refused, and their way through `Exchange` took 2% of the threads' time. So one cost most of an answer. | The ration of refusals, which is gone. |
| Patience is a token bucket of queries that join a crowd | A warm loop starts thousands of queries a second, so a slower stream is no overload. It needs no sum of waiting times. | 4,000 at once in place of 8,000. A flood would be refused sooner, but by our estimate so would the burst after a failover. |
| The patience is whole again after 0.5 s with no crowd | Without that, the model's pauses of 200 ms every 2 s used it up. | |
| An account is refused at half of the longest line | Beside one viral database, bystanders got 4,600 refusals in a run. That may have been a compaction, but the rule was at fault too: one long line makes the crowd, and after a pause short ones are above the mean. | Nine tenths of the mean (7fd0bf79). |
| A query is not sent once its client has hung up, nor run after 5 s in a crowd | A cold node should not work for nobody. Its gain after a restart under load was not measured. | |

| At twice the peak, one run each | Goodput | Reads; writes refused | A refusal in ms: p50; p99 | The small account's read: p50; p99 |
|---|---|---|---|---|
| Five nodes on 12 cores, 6400716c | 150% | 19%; 62% | 362; 1,950 | |
| The same, 7fd0bf79 | 123% | 38%; 38% | 1.4; 439 | 2.4; 75 |
| A core for each site's node, 7fd0bf79, for 10 s | 128% | 36%; 36% | 376; 1,475 | 8.4; 214 |
| The same, be32737a, for 15 s on another machine | 133% | 32%; 32% | 15; 1,076 | 9.1; 340 |
| The same, just before e5a8b6d7 | 86% | 57%; 57% | 19; 863 | 25; 287 |
| That build, with its heap touched at the start | 115% | 42%; 43% | 9.4; 402 | 11; 151 |

The second and third rows shared a machine, whose cores spent 489 s waiting for their host's. In the fourth, `/health` took 15 ms at the median of 36 calls, and at most 238.
The run of 86% was not explained. Its generator was up to 0.6 s late.

**Compaction overloads a node of one core.** Several runs had refusals at 70% of the peak. In the one that sampled each thread's CPU, they came in just the seconds in which
RocksDB's compaction took half of a core. A lower priority for it is the next thing to try, with care that it is not starved. It was not tried.

**What is left.** The first second or two of a flood make the p99: the patience lasts, the clients run out of connections, and their own queues then have to be refused.
A flood that takes more than the whole loop to refuse leaves the queries a third of it, or less with thousands of connections.

## Tasks behind sockets

With 900 peers dialling a node of one core, its timers stood still for up to 67 s. A turn reads every ready socket, but ran tasks for only 1 ms, and a timer that is due goes to the
back of that queue. Tasks that are left over now get as long as the sockets took. Netty's own `ioRatio` can only shorten their time. A unit test holds that. This cause was reasoned, not profiled, and the fleet was not run again.

## Large answers were not spaced out

`npm run abuse` showed a neighbour's p99 of 67 ms beside endless large rows, and the abuser got 781 answers in 15 s. The limiter acts only beside another account, and it learned of
accounts from the workers, which no longer see short queries. Once it was told of them, the p99 was 5.5 ms and the abuser got 29.

Beside requests of 15 MB the p99 was 73 ms. Making about 36 MB of garbage of each, where it had been about 64, gained nothing: 79. The wait is the first touch of the heap's huge pages, in a virtual machine.
With the heap touched at the start it was 8.4 ms, and without huge pages 14. Neither became the default: the first takes 1.5 GiB for each node, and huge pages make ordinary queries cheaper.

## Rest and light load

Both targets are missed. A thread that has slept finds its caches cold, so the cost follows the wake-ups, and the profile within one is flat.

| An idle node of a default cluster, % of a core | 30 s after the start | After 3 minutes | Wake-ups of the loop a second |
|---|---|---|---|
| a6b384f8, on a busy machine of 32 cores | 6.1, of which the compilers 3.5 | 2.1 | 65 |
| Just before e5a8b6d7, on an idle one of 8 | 3.8, of which the compilers 1.0 | 2.6 | 55 |

The machines differ, so only the last column compares. The host's tick of a seventh of a second now falls on the node's own. Of the 55, ten are that tick, ten the network's half tick, and twenty the
two peers' heartbeats. The rest are replies and the control nodes' calls. To halve them, heartbeats must be rarer or come in step, and both would change failover. Neither was tried.

| 11,000 queries a second on five nodes and 8 cores, 7fd0bf79, one run each | CPU µs a query | Read p99 in ms |
|---|---|---|
| Eight client loops | 267 | 3.9 |
| Two | 259 | 3.8 |
| None | 213 | 4.6 |

The guess was that eight loops are cold and two would be warm. They were not. So moving connections to fewer loops at light load was not built: only the node's own loop gains, by a fifth, and reads then wait longer.
A local read makes three system calls, `epoll_wait`, `recvfrom` and `sendto`, and none can go. With no client loops, a node's loop and its sync thread each woke 2,900 times a second, for 3,700 queries.
