# The cost of a query

**Problem.** The target is half of PostgreSQL's CPU a query and a fifth of workerd's: about 47 µs, over all
processes, with a p99 of 5 ms. [docs/performance.md](../docs/performance.md) has where Flotilla stands, which is
at least twice that.

## Where it goes

All five nodes under `bin/compare`, with 10,000 databases and 256 clients, in two samples of 8 s with async-profiler and
kernel stacks. The machine was busy, so only the shares mean anything.

| Part | At 03ce45c | After 2b18176 |
|---|---|---|
| The kernel, sending the answer; on loopback that includes delivering it and waking the client | 13% | 13% |
| The kernel otherwise: reading, polling, messages between nodes, waking threads | 8% | 8% |
| The thread that syncs | 7% | 7% |
| The SQL threads, of which SQLite's own steps are 7% | 18% | 18% |
| RocksDB's puts; gets; flushes | 8%; 4%; 1% | 5%; 4%; 3% |
| The collector; the compiler | 3%; 2% | 2%; 4% |
| Java on the loop: HTTP, JSON, protobuf, Raft and futures, in pieces of at most 2% | the rest | the rest |

**What limits it.** The kernel, fsync, SQLite's steps and RocksDB add up to 47% before any of our Java runs. That alone is
about the target. Three replicas make the 10% of queries that write cost about two fifths of the whole.

The rest is flat because it waits for memory. On these virtual machines a pointer chase through 4 MB took 210 to 230 ns a
step, so the shared cache gives nothing, and through 256 MB it took 500 to 650 ns, or 300 to 350 with huge pages. The
profile's hottest lines are the first touch of an object. A query that arrives alone also finds the code cold: under `bench`,
a node's loop spent 540 µs a query at 1,000 a second and 385 µs at 1,670. The same code takes about 110 µs under
`bin/compare` on the same machine, with simpler queries that come in batches. Figures from a tight loop, such as Netty's
11 µs a request, do not carry over.

## What was tried

| Change | Result |
|---|---|
| One worker takes a whole turn's queries; page 1's counters are stored as their distance from the version; recent receipts are kept in blocks (56d9b08). A sleeping database's connection goes to the next with its schema (4c1dde7). | Together 119 µs against 127 with 10,000 databases, within the baseline's spread, and 169 against 191 with 150,000, in single runs. |
| Less inlining | Kept. 80 s into a load, the optimising compiler still had 39% of the nodes' CPU. Their compiling in two minutes fell from 154 s to about 60 s, and the cost of a query afterward was the same within noise. |
| The quick compiler alone | 14 s of compiling, but a slower loop for good: it could not hold 4,000 queries a second on 3 cores, which the others did. |
| Huge pages for the heap and the code | Kept, on the evidence of the pointer chase. Side by side it saved about 5%, which is within noise. For `malloc` too, no gain showed. |
| Followers apply in runs of 16, and log entries are inserted by hint (2b18176) | Kept. RocksDB's puts fell from 8% to 5%. |
| A connection that is passed on keeps its schema's hash, unless the header has changed | Kept. With most databases asleep, hashing it again had been 3% of the profile, mostly to read page 1 back from RocksDB. |
| Turns of the loop at least 500 µs apart (a6f3aa5) | Removed. About 8% less CPU at a middling load, nothing at the peak, where turns are long anyway, and about 2 ms more at the median. |
| Each node on a core of its own | Worse: 13,000 to 18,000 a second against 22,000 to 26,000. The sync thread waits behind the loop. |
| Each loop on a core of its own, and the other threads elsewhere | 10 to 25% less CPU in the loop. Not kept, since a node cannot know that the core is its own. |
| [Four other designs](trade-offs.md) | None was better. |

## Pauses

With 20,000 databases under `bench`, G1 stopped each node for 10 to 60 ms about twice a second. Its goal of 20 ms made that
worse: it shrank the young generation, and the pauses stayed as long and came more often.

| Option | Pauses | Warm read's p99, in single runs at 3,000 a second |
|---|---|---|
| G1 with a goal of 20 ms, and the page cache off the heap | 10 to 25 ms every 2.6 s | 23 ms |
| G1 with 640 MiB of young generation, and each object copied once | 24 to 75 ms, two or three a minute | 16 ms |
| G1 told to spend 0.5% of the time, so that an idle node stays small | 22 to 60 ms every 9 s | 19 ms; chosen |
| ZGC | under 1 ms | 34 and 18 ms |

The generator's own delay had a p99 of 8 to 14 ms in those runs, so they cannot rank the options finely. At 8,000 a second on
another machine, ZGC and generational Shenandoah were no better than G1 either, and their threads took 1.4 to 6 times the CPU of G1 with a large young generation.

Timing each task of the loop found a second pause, of our own making. Every second, all of a node's leaders logged the rows
read by 64 databases each, and every replica applied them in one turn of up to 11 ms. Leaders now tick in turn, and log 8.

## The p99 at 70% of the peak

These runs used the [fronts' set-up](front-loops.md#trials), on an idle machine. The reads' p99 was 99 to 133 ms on nodes of two cores, and 32 on four.
A thread sampled each loop's stack whenever a task had waited 8 ms.

| Suspect | Evidence | Outcome |
|---|---|---|
| `accept` | About half of the samples. The likely cause is the kernel doubling the process's table of descriptors, for which it waits for every core. | The table is now grown at the start. On four cores the p99 went from 88 to 32 ms, in single runs. On two, no gain showed. |
| G1 | Pauses of 9 ms on average on four cores, and 15 on two, for 0.5 to 0.7% of the time. With ZGC there are none, and the p99 was 103, 243 and 489 ms on two cores, and 53 on four. | G1 stays. The earlier blame on its pauses was a wrong guess. |
| RocksDB's flushes and compactions | They take about 1.2 s of CPU in 15 s, in bursts, from two cores that are 85% busy. With no writes in the load, the p99 was 25 ms. | At a niceness of 7 (ab8662c) it was 93, 31 and 80 ms, against 119, 65 and one run with refusals, on a machine that was being robbed of its cores. Not kept: the ranges overlap, and a flush that falls behind stops the loop. It is the best lead. |

A young collection copies about 8 MB, however long ago the last one was. The large parts that live that long are the blocks of recent receipts,
and the pages of each idle database's last commit (3.6 MB). A query allocates about 30 KB, of which copies of pages are 22%. The two extra copies of
page 1 in a commit are 3%. Cutting those was not tried, since a collector with no pauses gave nothing.

Only reasoned about: a read of a busy database waits at the output gate for the write before it, so the reads' p99 follows the writes'.
Reading the last stored version would avoid that, at the cost of a second connection and its cache.

## The other misses

| Miss | What was tried | What limits it |
|---|---|---|
| The p99 at 70% of the peak | The two sections above; [accepting in bursts](load-generator.md); [fronts](front-loops.md) | A query takes 270 to 540 µs of its loop when it comes alone, so the cores are nearly full long before 70% of a peak that batches. Any burst of other work then builds a queue. |
| 400,000 active of 1 million | Passing connections on, and keeping their hash | About 17,000 databases a node stay open. With 300,000 active, seeking pages in RocksDB was 6.6% of the profile, the loop's gets 6.1% against 3.9%, and the collector 7%. Two more changes were only reasoned about. Reusing iterators could save 1.6%. A page cache that outlives sleep has no room: its 39,000 pages are about what the open databases use. |
| Creates | The [AOT cache](cold-start.md), less inlining and [a cheaper catalog](large-fleets.md), which together took a cold fleet from 438 to 800 a second | Warm, one costs 2.5 ms of CPU, and five times PostgreSQL would be 1.1. A quarter is SQLite opening a connection and compiling the migration, and a quarter is RocksDB's puts and compactions, for three replicas and five copies of the catalog. |
| Goodput at twice the peak, on one core | See [overload](overload.md) and [fronts](front-loops.md) | A refusal is mostly the kernel's read and write, on the same core as the queries. |

All of this together left the CPU of a query where the baseline had it: 114 µs (103 to 128) against 120 (117 to 124) at cc3eadb, and
123 (106 to 125) against 107 (99 to 133) at 4e8214a.

## Wrong guesses

- The first profile, at 706 µs a query, was taken for a fault in the code. It was five cold JVMs on four busy cores.
- Running SQL on the loop, and pacing fsyncs, were expected to be the large wins. Neither showed under load.
- A collector that does not pause was expected to give the p99. At 70% of its peak the loop is nearly always busy, because the peak
  comes from batching, and so the queue sets the p99.
- Running four set-ups side by side on one machine, to save time, gave 147 to 181 µs for the new build and 104 to 125 for the old,
  under different neighbours. Alone on a machine, no such loss showed.

## Only reasoned about

- A cache of records and totals in front of RocksDB: at most 4%, less its own misses.
- Sending each entry at once to only one follower: about 4%, and a longer wait whenever that follower pauses.
- `io_uring` saves entries into the kernel, which are a small part of its share.
- Caching results: with one write in ten, a database's results rarely live to be asked for again.
