# The cost of a query

**Problem.** The target is half of PostgreSQL's CPU a query and a fifth of workerd's: about 47 µs, over all
processes, with a p99 of 5 ms. [The first release's figures](first-release-figures.md) have where this work ended, which is
about twice that.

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
| Less inlining | Kept at first, and [removed](#inlining). 80 s into a load, the optimising compiler still had 39% of the nodes' CPU, and their compiling in two minutes fell from 154 s to about 60 s. |
| The quick compiler alone | 14 s of compiling, but a slower loop for good: it could not hold 4,000 queries a second on 3 cores, which the others did. |
| Huge pages for the heap and the code | Kept, on the evidence of the pointer chase. Side by side it saved about 5%, which is within noise. For `malloc` too, no gain showed. |
| Followers apply in runs of 16, and log entries are inserted by hint (2b18176) | Kept. RocksDB's puts fell from 8% to 5%. |
| A connection that is passed on keeps its schema's hash, unless the header has changed | Kept. With most databases asleep, hashing it again had been 3% of the profile, mostly to read page 1 back from RocksDB. |
| Turns of the loop at least 500 µs apart (a6f3aa5) | Removed. About 8% less CPU at a middling load, nothing at the peak, where turns are long anyway, and about 2 ms more at the median. |
| Each node on a core of its own | Worse: 13,000 to 18,000 a second against 22,000 to 26,000. The sync thread waits behind the loop. |
| Each loop on a core of its own, and the other threads elsewhere | 10 to 25% less CPU in the loop. Not kept, since a node cannot know that the core is its own. |
| [Four other designs](trade-offs.md) | None was better. |

## Inlining

At 4e8214a a query cost 123 µs (106 to 125) against the baseline's 107 (99 to 133), and at 0350869 it cost 138. The suspects were the code that had been added to
its path: the bridge, the shedder's lock, the pacer, the witness and the count of distant calls. In a profile, none stood out. The cause was four options of the JVM
that limited inlining, whose cost had been called noise on a busy machine. Two alternating runs on an idle one, each measured twice after 42 s of warm-up:

| `bin/compare`, 10,000 databases | CPU µs a query, 256 clients | 32 clients | Creates a second, from a cold start |
|---|---|---|---|
| The baseline, 3f90fb3, with the usual inlining | 113, 137; 111, 98 | 183; 156 | 467; 535 |
| d633214, with less | 108, 107; 112, 105 | 160; 179 | 855; 956 |
| d633214, with the usual | 81, 83; 93, 90 | 132; 155 | 592; 680 |

So the options had hidden all that the other changes gained. They are gone (6e04234), since a node is warm for days and cold for minutes. The price is a cold fleet's creates: nearly a third
here, and 505 a second at 67daaec against 795 at 0350869, on different machines.

The reads of one hot database also seemed to have fallen, from 29,044 to 20,913 a second. But `bin/compare` gave each database one thread of the client, and one connection
to PostgreSQL, so those figures were largely the client's. A hot database now gets them all (5863b26).

The price is also paid by any fleet that keeps restarting on few cores. After three of the four soaks at 67daaec had failed for lateness, each of
those seeds ran for five minutes with and without the four options, side by side, each on four cores of its own. All six passed.

| A read's p50; p90 in ms | Seed 61 | Seed 63 | Seed 64 |
|---|---|---|---|
| The usual inlining | 25; 188 | 41; 332 | 47; 238 |
| Less | 15; 115 | 21; 152 | 19; 105 |

So the usual inlining about doubles the waits there, which probably tipped those soaks over. That is not proved, and the choice was not changed. A design that
has both has not been tried: little inlining while a node is young, and the hot methods compiled again once it has CPU to spare.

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

### Stalls

Later runs gave three nodes the whole idle machine, at 35,000 queries a second. They logged every slow task, fsync, collection and flush, and set those
beside the moments at which the most queries had waited over 12 ms.

The worst moments were fsyncs of 80 to 105 ms, three in a minute, each at a flush. Replicas take the same writes, so all three flushed at once. Each then deleted its old logs, and
the likely cause is the file system freeing their blocks within the next fsync. So it was not the flushes' CPU, as had been guessed.

| Single runs of 60 s | Longest fsync at those moments | Read: p99; p99.9 | Write: p99; p99.9 |
|---|---|---|---|
| Before | 105 ms | 15; 68 | 26; 96 |
| Files shortened by 2 MiB at a time, and memtables of random sizes | 12 ms | 15; 40 | 21; 51 |

Both are kept (c9ab6ac), with twice the trial's rate of deletion. They were not tried apart. A run with memtables of 16 MiB was lost: the virtual machine's cores waited 994 s for their host's.

### Garbage

A query under `bench` allocated 35 KB, and a young collection came every 1 to 2 s, took 4 to 9 ms and promoted 8 MB.
SQLite now reads straight from the page cache, a commit's pages are dropped once it is stored (89dcd2c), and no replica parses a receipt's answer (fc2ac79).

| Two runs each, with two spells at 70% in each | Peak | A read's p99 |
|---|---|---|
| Before | 46,215; 49,586 | 28, 13; 27, 9.2 |
| After | 51,142; 57,485 | 9.9, 9.8; 16, 13 |
| After, with ZGC in place of G1, once | 50,474 | 15, 12 |
| G1 with a fixed young generation of 900 MiB, and two fronts, once | 54,300 | 9.9, 8.6 |

The pauses hardly changed, and 7 MB is still promoted. The wrong guess was that copying sets their length. In the one that was taken apart, it was 7.5 ms of the collector's CPU, and scanning old objects
was 18: each query stores references in its database's long-lived ones.

### The order of the loop's work

Commit 69b4fda runs each variant for a second in turn, so that all meet the same noise. Two runs of 68 s, at 35,000 queries a second.

| Reads, in ms: p50, p90, p97 | First run | Second |
|---|---|---|
| As shipped | 1.5, 3.6, 5.4 | 1.7, 4.4, 6.8 |
| Reads skip the output gate, which is unsafe | 1.3, 3.3, 5.9 | 1.6, 3.8, 6.1 |
| Workers are woken before the turn ends, and a local query is not queued again | 1.4, 3.7, 5.8 | 1.7, 4.7, 8.6 |
| One follower applies in each turn; in the first run, also in runs of 4 | 1.5, 3.7, 7.4 | 1.7, 4.1, 6.3 |
| Tasks from other threads are taken once a turn | 1.6, 3.9, 5.8 | 1.9, 4.6, 7.4 |
| The last three together | 1.7, 3.7, 6.2 | 1.9, 4.2, 7.0 |

None was kept. Their p99s followed the stalls above, wherever those fell. The guess had been that reads' waits follow writes' because of the gate, and that reading the last stored
version would cure it. The second row bounds that gain at about a tenth, so it was not built.

## The other misses

| Miss | What was tried | What limits it |
|---|---|---|
| The p99 at 70% of the peak | The two sections above; [accepting in bursts](load-generator.md); [fronts](front-loops.md) | A query takes 270 to 540 µs of its loop when it comes alone, so the cores are nearly full long before 70% of a peak that batches. Any burst of other work then builds a queue: a collection, or followers applying at a heartbeat. A cheaper query raises the peak, and so the rate that is offered. Even at 10,000 a second, 4e8214a's p99s were 4.3 and 8.4 ms. |
| A sleeping database's first query; a bystander's read beside a viral database | The same | The same queue. A first query waits about as long as other reads. The viral database's 10,000 a second all fall on one node, on top of its 70%, which takes it past its share of the peak. |
| 400,000 active of 1 million | Passing connections on, and keeping their hash | About 17,000 databases a node stay open. With 300,000 active, seeking pages in RocksDB was 6.6% of the profile, the loop's gets 6.1% against 3.9%, and the collector 7%. Two more changes were only reasoned about. Reusing iterators could save 1.6%. A page cache that outlives sleep has no room: its 39,000 pages are about what the open databases use. |
| Creates | The [AOT cache](cold-start.md), [less inlining](#inlining) and [a cheaper catalog](large-fleets.md) | Warm, one costs 2.5 ms of CPU, and five times PostgreSQL would be 1.1. A quarter is SQLite opening a connection and compiling the migration, and a quarter is RocksDB's puts and compactions, for three replicas and five copies of the catalog. |
| Goodput at twice the peak, on one core | See [overload](overload.md) and [fronts](front-loops.md) | A refusal is mostly the kernel's read and write, on the same core as the queries. |

## Wrong guesses

- The first profile, at 706 µs a query, was taken for a fault in the code. It was five cold JVMs on four busy cores.
- Running SQL on the loop, and pacing fsyncs, were expected to be the large wins. Neither showed under load.
- With Flotilla's 45 s of warm-up, PostgreSQL took 356 µs a query, and the target seemed to be met. In one longer run it took 93 to 107 µs for 40 s, then 226 to 441 for 30 s
  while an autovacuum worker ran, and then 96 again.
- A collector that does not pause was expected to give the p99. At 70% of its peak the loop is nearly always busy, because the peak
  comes from batching, and so the queue sets the p99.
- Running four set-ups side by side on one machine, to save time, gave 147 to 181 µs for the new build and 104 to 125 for the old,
  under different neighbours. Alone on a machine, no such loss showed.

## Only reasoned about

- A cache of records and totals in front of RocksDB: at most 4%, less its own misses.
- Sending each entry at once to only one follower: about 4%, and a longer wait whenever that follower pauses.
- `io_uring` saves entries into the kernel, which are a small part of its share.
- Caching results: with one write in ten, a database's results rarely live to be asked for again.
