# The slowest 1% on hosts of one core

## The problem

At the customer's rate, three hosts of one core each gave a read a p99 of 31 to 197 ms. The [allocator's trim](allocator.md) was the worst cause, and with it gone the p99 was still about 30 ms.
Unless it says otherwise, every figure here is from `bin/load usual` on a busy shared machine, where other programs sometimes took the hosts' cores. The [manual](../docs/reference/performance.md) has the timings.

## What the slow reads coincide with

`bin/load --slow FILE` lists each slow query with its time on the monotonic clock. `perf record -e dummy --switch-events -k CLOCK_MONOTONIC` on the hosts' cores says which thread ran when.
A read was put down to a thread if that thread ran on some host for over a third of the wait, counted from up to one wait before the read was due.

| Reads over 10 ms, in % of all reads, over 28 s | With jemalloc alone | With the lower priorities too |
|---|---|---|
| All | 11.5 | 1.5 |
| The checkpoint thread | 2.9 | 0.24 |
| RocksDB's compactions and flushes | 3.0 | 0.04 |
| The second compiler | 1.0 | 0.62 |
| SQL workers | 0.9 | 0.02 |
| A young collection | 0.40 | 0.25 |
| The loop itself | 0.42 | 0.10 |
| Other programs | 1.3 | 0 |
| The cores' idle time, in % | 14 | 25 |

The columns are different builds, and the machine was quieter for the second, so the gain is not all the priorities'. Both say the same thing: the loop needs over half of its core, so any other thread that runs for some milliseconds at an equal share makes a queue.

## Priorities

The policies were changed from outside in one warm cluster, in random order, eight times 3 s each, at 4,000 queries a second.

| The checkpoint thread, flushes, compactions, the compilers, the collector and the background threads | Reads over 10 ms | p99 in ms |
|---|---|---|
| As before: only the second compiler and compactions at nice 10 | 5.1% | 24 |
| **All at nice 10** | 1.7% | 12 |
| That, with turns of 0.1 ms | 2.5% | 13 |
| At nice 10, with short turns for the loop and the sync thread | 3.0% | 14 |
| At nice 19, with short turns | 3.3% | 25 |
| `SCHED_IDLE` | 3.0% | 21 |

Only the first step is beyond the noise, since single windows ranged from 0.4% to 12%. So the rest was asked of a small C program: one thread serves Poisson arrivals of 0.1 ms at half of a core, beside one that spins. Two runs each.

| The spinning thread | The other's p99 in ms |
|---|---|
| At the usual priority | 211; 243 |
| Nice 10 | 6.5; 6.7 |
| **Nice 10, with turns of 0.1 ms** | 3.2; 3.3 |
| Nice 10 and `SCHED_BATCH` | 4.6; 7.9 |
| Nice 19 | 1.2; 2.5 |
| `SCHED_IDLE` | 2.3; 2.4 |
| None, which shows the machine's noise | 4.6; 4.7 |

The cluster was asked again later, on a quieter machine, 24 times 3 s each at 5,000 queries a second. Its heap had shrunk, so [collections](#the-collector) were much of what was left.

| Those threads | Reads over 5 ms | Over 10 ms | p99 in ms |
|---|---|---|---|
| As before | 10.6% | 3.2% | 21 |
| Nice 10 | 7.0% | 1.7% | 15 |
| **That, with turns of 0.2 ms** | 6.1% | 1.5% | 13 |
| Nice 19, with those turns | 5.2% | 1.4% | 14 |

Nice 10 with turns of 0.2 ms was chosen. Nice 19 and `SCHED_IDLE` would give the compiler and the checkpoints 1.5% and 0.3% of a full core, and a process without privileges cannot raise a priority again.
A node that is overloaded because its code is cold would then stay cold. The first compiler keeps its priority for the [same reason](cold-start.md#a-cold-fleet-that-is-short-of-cpu), and the background threads keep theirs because large requests wait for them.

## Reads of RocksDB on the loop

They were 9.5% of the loop's CPU, and are now 1.8%.

| Reader | Share before | Change |
|---|---|---|
| The ledger | 4.6% | It keeps its state in memory. |
| An account's view, which every edge refreshes once a second | 3.4% | `PublishedAccounts` keeps it until an entry changes it. |
| The catalog's scrub | 1.0% | It reads a snapshot in the background, and the loop judges only what differs. Its CPU is the same. |

What is left on the loop: an object's record and a route that no cache holds, the oldest entry of the audit's ring, a count of receipts at each checkpoint, and the catalog's trimmer. None is over 0.5%, but each could wait for a slow disk.

## The collector

A young collection takes 15 to 45 ms on one core. Most of what survives it is pooled connections. Shenandoah had already made the waits worse on one core, and a full collection by Serial or Parallel would outlast an election's timeout, so G1 stays and was not compared again.
The pauses cannot be made short, so they must take well under 1% of the time.

A busy node's heap grew to 1,145 MiB, with a pause every 15 s. But its first marking shrank it to 540 MiB. In the next half hour it paused 247 times, for 0.3% of its time, and another cluster for 0.7%. A query depends on two nodes.
Now it never shrinks, and grows until pauses take 0.1%. That change was not timed by itself. A whole heap from the start (`-Xms`) would do the same, but an idle node would in time touch a gigabyte. It did nothing for a cold start.

## Cold nodes

Six clusters ran side by side on the benchmark machine, which lost 15 to 30% of its time to its host that hour. Every node was killed and started under 7,000 queries and 84 lifecycles a second.
**No variant answered 99% within 32 s.** The table has the next 12 s, at 5,000 a second, from about 45 s after the start. The commit is 07cfdb2a, which is on no branch.

| AOT cache, and options | Read p99 in ms, three runs |
|---|---|
| As it was; six runs | 7,528; 2,169; 1,382; 3,551; over 10,000; 389 |
| Rehearsed on the real mix: own schemas, 2,000 databases, 30 accounts, and so little memory that they sleep | 3,279; 3,607; 862 |
| That, with the whole heap from the start | 928; over 10,000; 1,170 |
| That, with less inlining by the first compiler | over 10,000; 1,800; 184 |
| That, with the second compiler five times sooner | over 10,000; 2,028; 428 |
| That, with it four times later | 3,404; over 10,000; 916 |
| That, with the first compiler alone | over 10,000; 1,052; 136 |
| **That, with less inlining by the second compiler** | 288; 708; 451 |
| The real mix for 25 s, with the second compiler's profiles | 602; 2,053; 755 |
| That, with less inlining by the second compiler | 423; 787; 478 |

The guess was that a cache from the real mix would help. Without profiles it did nothing: the short rehearsal already reaches the same methods. Profiles helped, but add nothing to less inlining, and their rehearsal took 16 cores.
So the rehearsal is as it was, and only the inlining changed. On one host of three, similar limits took the second compiler's work from 46 s to 22. That host's loop was 8% cheaper in its third minute, and 3% dearer in its fifth.

In a profile of the first 20 s, the first compiler had 22% of the hosts' CPU, the second 8%, SQL workers 23% and the loop 36%. An eighth of the loop's part replayed the log, and the rest was flat.
Every database is asleep, no connection is open, and the code is the first compiler's, so a cold host serves well under half of its warm peak. No option that was tried changes that.

## Every run beside 702dbc66

In these runs, 702dbc66 and 067f68e9 ran at the same time. A cell has the CPU a query in µs, and the p99 in ms of a read, a write and a create to its first answer.
Four more clusters shared the first run's disk for two minutes, and its time ran out before the last steps and the check of its writes.

| Seconds of load | Run | 702dbc66 | 067f68e9 |
|---|---|---|---|
| 15 to 60 | 1 | 582; 55; 116; 482 | 516; 22; 80; 342 |
| | 2 | 576; 199; 195; 526 | 515; 23; 27; 97 |
| | 3 | 582; 128; 143; 387 | 545; 27; 30; 95 |
| 60 to 120 | 1 | 542; 48; 54; 194 | 461; 10.5; 13; 53 |
| | 2 | 537; 145; 161; 381 | 436; 8.8; 12; 44 |
| | 3 | 546; 186; 202; 474 | 447; 9.3; 13; 47 |
| 120 to 175 | 1 | 514; 42; 46; 139 | 431; 9.7; 14; 51 |
| | 2 | 523; 178; 185; 448 | 412; 7.7; 9.7; 39 |
| | 3 | 499; 98; 103; 299 | 421; 7.5; 9.9; 38 |
| 175 to 235 | 2 | 507; 161; 173; 398 | 416; 7.8; 10; 42 |
| | 3 | 510; 140; 151; 386 | 420; 8.4; 11; 45 |

In the same runs `bin/compare` cost 82 µs a query with 256 clients, where 702dbc66 had cost 64 on another day, beside the same figure for PostgreSQL. The cause is not known. The limits on inlining are one suspect, since they were never timed at a peak.

## `bin/compare` beside 702dbc66

A query cost 82 µs with 256 clients, where 702dbc66 had cost 64 on another day. That looked like a regression, and the limits on inlining were a suspect. It was the day.
Four systems ran at the same time on a quiet machine, each on 4 cores with 4 more for its client, with 10,000 databases of mixed schemas. They kept their cores from run to run, and the machine's cores waited for their host for 7 to 10% of their time.

| CPU µs a query, in each of three runs | 256 clients | 32 clients |
|---|---|---|
| 702dbc66 | 87, 89, 93 | 163, 159, 169 |
| 3cdababf | 87, 87, 91 | 160, 154, 187 |
| 3cdababf with the JVM's own inlining | 85, 85, 70 | 143, 157, 174 |
| PostgreSQL | 115, 96, 112 | 117, 127, 116 |

So this release's work gained nothing on that load. Full inlining was cheaper in five of six pairs, by 2 to 24%. The limits stay, because they halve the compiler's work on a host of one core, but that trade has not been settled at a peak.

## Taking turns with 702dbc66

These are the runs of the [manual](../docs/reference/performance.md#three-small-hosts). On a quiet machine, 702dbc66 and 16830575 alternated three times, both under the generator of 16830575.
A turn ran these three commands at once, on 6, 8 and 8 cores, and stopped them after 291 s. The rate before `crash` was 3,500 for 702dbc66.

```sh
bin/load usual 2000:15 5000:45 5000:60 5000:55 lifecycles:12 8000:2 crash:40 --dir /tmp/a --port 20000 --servers CHECKOUT
bin/load usual 2000:5 5000:30 peak 70%:25 --dir /tmp/b --port 20100 --servers CHECKOUT
bin/load wide 2000:5 4000:10 peak:30 --dir /tmp/c --port 20200 --servers CHECKOUT
```

**The turns were too short.** We had allowed about 35 s for the usual fill. It took 48 to 62 s, and the wide one took 184 to 255 s. So no `crash` finished, and no search for the wide load's peak.
The final check of writes and usage ran only for the second command, in run 2 of 702dbc66 and runs 1 and 2 of 16830575, and counted no wrong answer. In every step of the next table, each query had a right answer within a second.

A cell has the CPU a query in µs, and the p99 in ms of a read, a write and a create to its first answer.

| Seconds of load | Run | 702dbc66 | 16830575 |
|---|---|---|---|
| 5 to 35, in the second command | 1 | 600; 165; 170; 652 | 509; 16; 20; 61 |
| | 2 | 595; 52; 56; 194 | 514; 21; 26; 83 |
| | 3 | 597; 98; 100; 261 | 542; 34; 40; 133 |
| 15 to 60 | 1 | 595; 77; 83; 268 | 478; 20; 23; 70 |
| | 2 | 591; 179; 195; 474 | 448; 10; 14; 52 |
| | 3 | 589; 136; 157; 332 | 470; 15; 19; 65 |
| 60 to 120 | 1 | 583; 97; 102; 400 | 400; 7.0; 9.6; 39 |
| | 2 | 550; 173; 176; 420 | 418; 7.1; 10.2; 37 |
| | 3 | 537; 113; 122; 373 | 387; 6.1; 8.8; 32 |
| 120 to 175 | 1 | 561; 66; 73; 239 | 399; 7.5; 10.5; 38 |
| | 2 | 519; 145; 154; 404 | 391; 6.7; 10.5; 46 |
| | 3 | 519; 152; 164; 404 | 402; 6.6; 9.9; 39 |
| At 70% of the run's peak | 1 | Out of time | 267; 30; 35; 152 |
| | 2 | 469; 144; 159; 416 | 258; 31; 36; 147 |
| | 3 | Out of time | Out of time |

| In runs 1, 2 and 3 | 702dbc66 | 16830575 |
|---|---|---|
| A lifecycle's CPU in ms | 10.2; 10.3; 10.2 | 11.2; 7.3; 9.0 |
| The usual load's peak | 6,382; 8,248; out of time after failing at 7,567 | 14,832; 16,200; 14,802 |
| CPU µs a query at that peak | 451; 356 | 200; 184; 199 |
| A read's p99 there, in ms | 132; 355 | 120; 218; 79 |
| Seconds to fill the wide load | 255; 200; 205 | 219; 199; 184 |
| Its highest rate that was held for 6 s, which is not a peak | not tried; none; 5,148 | 12,987; 10,976; 11,939 |
| Its lowest rate that failed | not tried; 4,000; 4,723 | 10,976; 10,976; 10,953 |

The usual peak is 2.3 and 1.96 times that of 702dbc66. In run 3 the search would have tried 6,942 next, so it could not have given under 2.1.
We do not know why a lifecycle's cost varies so much at 16830575. Its step lasts only 12 s, and the other two clusters were busy meanwhile.
