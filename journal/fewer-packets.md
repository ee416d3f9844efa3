# Fewer packets and wake-ups

**Problem.** At the customer's rate a query cost 0.77 of what it did in 702dbc66, for a goal of 0.5. The [profile was flat](thinner-path.md), and
[on many machines](customers-run.md) packets and wake-ups set the waits. So the plan was to remove those. **A query now sends about a tenth fewer packets, but at that rate its CPU did not fall.**
The one change that did save CPU there made more queries slow.

Figures are from a busy, shared machine unless a section says otherwise. Nodes read switches from shared memory, and a script changed them every 125 ms in random order, 80 to 200 times each.
A percentage is the mean of the paired differences in the CPU of the loops and sync threads, without the outer fifth, with about a 95% interval. The switches were not committed.

## What the machine charges

These are medians from a throwaway program.

| Action | Cost |
|---|---|
| Setting and cancelling a timer that is due before the kernel's next tick | 14 to 23 µs |
| Waking a thread on a core that has halted, for the waker | 10 to 16 µs |
| A jump to one of 5,000 lines of code, each in another 4 KiB of huge pages | 2 to 3 ns; after a sleep of 1 ms, 23 to 46 |
| The same in small pages | 9 to 15 ns; after the sleep, 43 to 76 |

In a node, a sync of the log costs its thread about 160 µs. That thread wakes four times for it: for the frame, and after the data, the inode and the flush.

## What was kept

- **A read's question shares a packet that is leaving anyway** (23662a86). It goes to whichever equally near follower is getting a query, an answer, entries or a reply in that turn, on that connection.
  This gives much of what one connection for each pair of nodes would, and keeps the lanes.
- **Replies to entries return on the entries' connection** (the same commit). Each direction used to have its own, so TCP acknowledged both with empty packets.
- **The sync thread gets its frame after the turn's packets have left** (080597e6). It takes the loop's core when it wakes, so the followers' entries used to wait for it.

| With this left out | Usual load at 5,000 a second: sends a query | CPU, % | `bin/compare`, 32 clients: sends | CPU, % | 256 clients: CPU, % |
|---|---|---|---|---|---|
| Nothing | 1.52 | | 1.02 | | |
| Sharing packets | 1.64 | −0.1 ± 1.3 | 1.18 | +2.0 ± 3.1 | +1.9 ± 3.0 |
| Replies on the same connection | 1.54 | −0.8 ± 1.3 | | | 0.0 ± 2.7 |
| The later hand-over | 1.53 | −0.2 ± 1.2 | 1.02 | +3.2 ± 2.9 | +1.6 ± 2.9 |
| All three | | | 1.17 | +5.6 ± 3.2 | +4.4 ± 3.3 |

The runs of the usual load and of 256 clients also had the first two ideas of the next table, which the last row turns off too.
By the kernel's count in two separate runs, the usual load's packets between nodes fell from 2.00 a query to 1.71, and the empty ones among them from 0.35 to 0.24. Such counts rise on a quieter machine, where less is batched.

## What did not help

| Idea | Usual load: CPU, % | 256 clients: CPU, % | Verdict |
|---|---|---|---|
| The third replica gets its entries every 12 ms, or after 3 to 6 if a commit is late (a5a12f8c) | +1.2 ± 1.3 | +0.8 ± 3.0 | Reverted. It saved 0.13 sends a query and no sync, since that replica already shared its syncs. It would also need a rule for a successor with a shorter log. |
| A busy loop sets no alarm under 4 ms, and lets its sockets wake it (59ff32ce) | −0.2 ± 1.5, and −0.3 ± 1.3 | | Reverted. The first table had promised 2%. We did not find out why it gave none. |
| The loop reads its sockets twice before it sends | −1.3 ± 1.8, and −0.1 ± 1.4 | −2.2 ± 3.1 | It saved 8% of the sends, and lengthened the mean wait by up to 6%. |
| A turn starts queries for 3 ms before any has to queue, in place of 1 | −1.1 ± 1.8, and −0.8 ± 1.4 | −3.4 ± 2.9 | A neighbour could wait that much longer in each turn. |
| Rounds of proposals twice as far apart | −0.9 ± 2.0 | −3.0 ± 2.8 | A commit took 0.4 to 0.9 ms longer. |
| At most one question under way; at most two | | −0.1 ± 3.0; −0.5 ± 2.8 | Longer waits |
| Turns of 10 and 20 ms on the core, to spare the scheduler's timer | −2.4 ± 2.1, and +1.1 ± 1.7 | | The first trial also lengthened the turns of the compiler and the compactions. |

The JVM's own limits on inlining gained nothing at the peak either, within 80 s of load. In one run each with 256 clients, a query cost 63 to 75 µs with them, and 61 to 65 with ours.

**The wrong guess** was that a message costs its average, about 30 µs, so that each tenth of a message would save 1%. The likely reason is that most of the cost is
fetching the code again after a sleep, which the next message then pays instead.

Netty's io_uring was not tried. It had been no faster than its epoll in the prototype of the data path.

## A sync thread that waits for the loop

Under `SCHED_BATCH` the sync thread no longer takes the core when it wakes. Commit c211c120 does that, and gives the loop turns of 1 ms to bound the wait.
On the busy machine it seemed to cut the queries of over 5 ms by a third. **On the benchmark machine it raised them,** so it was reverted. The short turns had probably only helped the loop against other people's processes.

These are three runs there, of the usual load with 6,000 databases, switched within each run. The first two lost CPU time to the machine's host.

| | As shipped | With that commit's settings |
|---|---|---|
| CPU of loops and sync threads, % | | −3.8, −4.3, −2.8 |
| The loop's turns on the core, a query | 1.40, 1.56, 1.69 | 1.08, 1.25, 1.37 |
| A commit's mean wait, ms | 2.7, 2.1, 1.9 | 3.8, 3.0, 2.5 |
| Queries that took over 5 ms at the edge, % | 5.2, 2.9, 2.3 | 6.9, 5.5, 3.2 |

`bin/compare` ran beside them, with 10,000 mixed databases and 45 s of warm-up. Each system had 4 cores and its client 4 more, and they changed cores from run to run.

| | 256 clients: CPU µs a query | p99 in ms | 32 clients: CPU µs a query | p99 in ms |
|---|---|---|---|---|
| As shipped, which is e2f10575 | 77, 75, 62 | 17, 15, 15 | 134, 111, 109 | 6.2, 4.5, 3.9 |
| That commit | 74, 73, 59 | 18, 18, 13 | 130, 113, 103 | 6.4, 5.0, 4.0 |
| PostgreSQL | 125, 108, 80 | 118, 88, 58 | 131, 124, 85 | 9.3, 8.3, 5.1 |

The first row is that commit's build, with its threads set back from outside. The lost time hurt PostgreSQL more than Flotilla, so only the third run compares them fairly: 0.78 with 256 clients, and 1.28 with 32.
The second figure is worse than the [1.07 of 0cb7a622](thinner-path.md#on-the-benchmark-machine). The changes kept above gain there, and we did not find the cause. That commit was not in this run.

## Huge pages for the AOT cache

The JVM maps the cache's 110 MB in small pages, and every call through an interface reads from it. A throwaway preloaded library read it into huge pages on one host of three.

| µs a query, in three windows | The loop | The whole host |
|---|---|---|
| As shipped | 300, 287, 284 | 446, 424, 396 |
| The cache in huge pages | 294, 278, 274 | 427, 414, 380 |
| That, and nearly all native memory too | 300, 279, 281 | 521, 412, 398 |

So it may be worth 2 to 4%, from a single trial. It cannot ship: JDK 25 has no option for it that we know of, we write no C, and a copy made from Java would race with the JVM's own writes.

## The profile beside the roofline

These are shares of the hosts' CPU. The usual load was in its third minute, at about 370 µs a query, and `bin/compare` ran on three cores at about 60.

| % | Usual load | 256 clients | What bounds it |
|---|---|---|---|
| The kernel, answering clients | 5 | 16 | One packet a query |
| The kernel, sending to peers | 6 | 5 | A question and an answer for each read that finds no company |
| The kernel otherwise: reading, polling and sleeping | 8 | 9 | The same packets |
| Syncs, with their hand-over | 10 | 10 | Two for a round. Fewer rounds mean longer waits. |
| TLS between nodes | 2 | | |
| SQLite on the loop | 9 | 9 | |
| SQL workers: migrations, and first queries | 8 | 0 | |
| The compilers | 5 | 5 | It ends as a node ages. |
| Checkpoints, compactions and the collector | 5 | 2 | |
| All else on the loop, which is mostly our Java | 41 | 45 | Misses of the cache, in some sixty packages |

The goals are 260 µs and about 44. Everything but the last row comes to about 220 and 33. So either goal needs that row cut by 60 to 75%, and no part of it is over 4% of the usual load.
Packets cannot give that: all sending to peers is 6%. It would take a path about as short as the prototype's, which has no sandbox, history or usage, or answers that wait for each other.
