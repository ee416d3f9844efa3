# What makes the slowest 1% on forty sites

## The questions, written before any machine was borrowed

On [forty sites](where-the-time-goes.md#the-second-table), the hottest database's writes waited for a second and got 429, at sites whose reads took 12 to 20 ms and that lost no cores to other guests.
There the protocol loop ran for 60% of the time, and waited for its core for another 35%. On one machine it waits for 9%, so one machine does not show this.

1. Does the loop get its core if the host's other threads keep off it, or if it has a higher priority? What does that cost the reads?
2. Why does the generator fall a second behind at such a site, while its threads are a third idle?

Three sites and a centre are the smallest fleet that answers them. The variants take turns in one running fleet.

3. What are the final code's waits on forty sites, at the brief's load and the target's, and does it get through the four faults? Does the real sequencer take 12,000 lifecycles a second?

## What the earlier records say

These are the records of f8d2426b, cut into seconds of single sites. A machine is *starved* if other guests took over two of its eight cores. Waits are in ms, at the brief's rates.

| A site with no hot database that lost under one core, while | Seconds | Reads over 30 ms | A read's p99 | A write's |
|---|---|---|---|---|
| None of its region and under 6 of the fleet were starved | 517 | 0.6 to 0.9% | 23 to 27 | 26 to 28 |
| None of its region was | 4,113 | 1.5% | 41 | 51 |
| One of its region was | 4,363 | 1.7% | 45 | 63 |
| Two were | 1,849 | 4.0% | 69 | 102 |

**So at the brief's rates the tail is not the product's.** A sound site's slow reads are mostly the seventh of its queries that go to another site: an empty request there took over 30 ms in 4% of cases.
One starved follower costs little, since reads pass it over. With two, some shards have no sound quorum. The 36 worst spans of 10 s had over half of the reads over 100 ms, and all were at starved sites.
The host had often given its shards away by then, but its edge and its generator still starved. So nothing was changed in how a host sheds them.

**A new database has no fixed wait.** At sites that were not starved, its median was 41 to 73 and its p99 122 to 171, in six regions of eight. The other two had the worst machines.

**The hosts that were late to report ready were doing what the manual says.** Our script asked a host's metrics port first, and its edge only after that. That port says whether *another* node may be stopped.

| Host | Ready after | Why |
|---|---|---|
| s10 | 116 s | It led shards that lacked the lost site's copy. That site installed the last of them 2 s earlier. |
| s11 | Never | The same, and two of those copies had not come when the run ended. |
| s16, s36 | 73 and 53 s | They were starved, and found their neighbours already busy. So each then waited for its shards to come back, for the whole 30 s that it allows. |

The script now asks both ports at once, and records their reasons.

**The meter flattered a tenth of the reads.** It took the round trip to a database's first site off every wait, even after the placer had moved it, so those counted as 0 ms. That is [mended](changed-tests.md#a-database-that-has-moved-to-its-users).

## The hot site's writes

Three sites ran 2eaa34fe, in the layout of the forty. They took 450 lifecycles a second, and queries at Zipf 1.65, whose top moved every 5 s. A script changed the host's threads every 10 s.
Each row has 45 or 54 s of the hottest site, and a cell has the p50, p90 and p99 in ms.

| Threads | Its queries a second | Reads | Writes | Refused | The loop ran; waited for its core |
|---|---|---|---|---|---|
| As they were | 37,800 | 6.4; 14; 43 | 22; 684; failed | 3,767 | 0.64; 0.32 |
| The loop at nice -10 | 37,600 | 6.4; 23; 196 | 14; 163; 979 | 496 | 0.68; 0.21 |
| The loop, the workers and the sync thread at nice -5 | 38,400 | 5.9; 14; 138 | 27; 1,106; failed | 7,550 | 0.65; 0.31 |
| Client loops at nice 5 | 36,500 | 5.9; 13; 35 | 15; 196; failed | 3,264 | 0.64; 0.30 |
| All others off the loop's core | 37,100 | 6.6; 15; 41 | 11; 28; 98 | 0 | 0.71; 0.16 |
| That, and the routing replica's too | 38,200 | 7.4; 19; 65 | 11; 31; 138 | 0 | 0.78; 0.09 |
| *A second run:* as they were | 41,400 | 6.1; 59; 506 | 16; 913; failed | 8,940 | 0.64; 0.28 |
| All others off | 42,000 | 6.9; 17; 49 | 12; 30; 73 | 0 | 0.73; 0.14 |
| **All but the collector's** | 41,200 | 7.1; 18; 45 | 12; 31; 61 | 0 | 0.70; 0.14 |
| Only the workers and the sync thread | 42,800 | 9.7; 37; 237 | 19; 110; failed | 4,779 | 0.72; 0.18 |

The threads that the loop wakes gather on its core, which it may not leave. Priorities do not mend that. The generator was late mostly while writes queued and it opened connections, and when its own compiler ran.

**We then guessed that the core should always be kept free, and that was wrong.** Beyond the host's capacity it serves writes at the cost of many more reads. Below, each variant met the same traffic on the same machines, in three runs that rotated their order.

| The core is kept free | The hot site's queries a second | Refused, of all sites' | In each run | All reads | All writes |
|---|---|---|---|---|---|
| Never | 49,900 | 0.57% | 33,594; 16,629; 19,980 | 7.6; 43; 1,237 | 20; 506; failed |
| Always | 49,900 | 1.31% | 52,642; 81,388; 28,249 | 7.9; 49; failed | 15; 146; failed |
| Always, except from bulk threads | 49,900 | 1.11% | 20,478; 96,858; 20,610 | 7.4; 43; failed | 15; 131; failed |
| Never | 44,500 | 0.76% | 2,362; 17,432; 47,715 | 7.9; 45; 522 | 23; 717; failed |
| Only while the client loops are awake for under 85% of the time | 44,500 | 0.20% | 0; 10,221; 7,240 | 7.9; 28; 375 | 17; 126; 881 |
| **While the loop is the busiest, and then until the client loops pass 85%** | 44,500 | 0.35% | 0; 30,830; 0 | 7.4; 23; 146 | 14; 49; 358 |

The last row has the shortest waits, and is what `LoopCores` now does. The script imitated it. It was not tried at 49,900, where it may refuse more than before.
An earlier form of the rule peaked at 36,037 and 42,640 queries a second in `bin/load leader` on four cores of a busy machine, and 2eaa34fe at 39,200 between them. So the peak did not clearly change.

These experiments took 28 core-hours.

## The final code on forty sites

Commit 14201f4c filled the fleet with 12 million databases in 537 s. It was then restarted with the final code, 3d7ab919, and warmed for three minutes. [The manual](../docs/operate/scale.md) has the method.
**The result is worse than that of f8d2426b, and far worse at the target.** All 604,924,666 answers were right. Of the writes, 74,380,509 were confirmed and 106,449 in doubt, and usage counted 74,456,330.

| | f8d2426b, at the brief's rates | The final code | f8d2426b, at the target | The final code |
|---|---|---|---|---|
| Queries answered | 99.999% | 99.991% | 99.86% | 97.29% |
| A read: p50; p99 | 5.9; 212 | 10; 309 | 6.9; 848 | 17; failed |
| A write | 9.2; 342 | 16; 358 | 13; 2,212 | 39; failed |
| A new database | 59; 750 | 98; 815 | 86; 848 | 237; failed |
| An empty request | 1.3; 81 | 2.3; 118 | 2.2; 77 | 4.8; 5,472 |
| The generator's lateness | 0.1; 43 | 0.2; 122 | 0.1; 358 | 0.2; 23,986 |
| Nodes' cores | 85 | 88 | 119 | 130 |
| Cores that other guests took of a site | 1.2 | 1.8 | 0.65 | 1.1 |
| Of the centre's machine | | 0.4 | 0.2 | 1.5 |
| A routing replica's cores | 0.24 | 0.25 | 0.36 | 0.48 |
| 99% answered after a restart of everything | 20 s | 26 s | | |

**We cannot say how much of that is the machines.** They lost half again as much to other guests, and the routing replica cost a third more at the target. The meter is stricter too.
But no older build ran on these machines, so a regression is not ruled out. The rule for the loop's core was never tried this far beyond a host's capacity.
Starved hosts gave 51 shards away in the target's ten minutes, against 44 before. A control run was asked for while the fleet still stood, but the request was read only after it had been given back.

| Where the target's failures were | What the records show |
|---|---|
| One site had 27% of them. | It lost 3 cores and led nothing, and then got 31,000 to 48,000 queries a second. |
| Three more had 27%. | They lost little, but were full at 11,000 to 18,000 of their own users' queries. Each was in a region with a starved host, and had probably taken its shards. |
| A site that fell behind stayed behind for minutes. | Its generator's collector took half a core, it opened thousands of connections a second, and it sent over 30 s late. So these waits are partly the generator's. |

We had also given the generator's compiler a low priority, which was not rehearsed under such overload. It waited for a core through those spells, and may have lengthened them.
A host hands a shard over if its follower has more CPU and short waits. It does not ask whether that follower has room for the shard's load, which is what we would try next.

**The sequencer took 12,000 lifecycles a second** for 40 s, beside 125,000 queries, and its loop ran for 75% of the time. Over the last 35 s, 0.7% of the creates failed, nearly all with 429. So it has about twice the rate that once filled it, and little to spare.
**A routing replica's cost is halved only in [the benchmark](cost-of-a-change.md).** On these fleets it went from 0.35 to 0.25 cores at 3,000 lifecycles a second, and from 0.50 to 0.36 or 0.48 at 6,000, with twice the databases. Its profile is flat, and nothing more was tried.

**The checkers missed the first round of faults.** We gave them 25 s before the centre was cut off, and their set-up takes up to a minute, so both gave up. The faults were then repeated, closer together and with another lost site.

In that repeat the centre was away for 30 s and the region for 40. All 47,797,930 of the load's answers were right, and usage agreed. One checker was on neither side of the cut, and used all 40 edges. The other was inside the region, and used its five.
So no edge was listed as stopped unless it had been killed. The restart was listed as lasting 10 s. All judges of safety passed, and **each checker failed on one call:**

| Checker | Operations | The call |
|---|---|---|
| At all edges | 36,947 | A create got 503 after 3.6 s, where 3 s is promised, from an edge that was too far behind. It was sent 11 s after the restart. |
| Inside the region | 33,513 | A write beside a restore in place got 504 after 0.4 s, "a file or a restore is being written to the database". That was 63 s after the restart, with no fault in its region. It was not diagnosed. |

The lost site of the first round had its shards 116 s after its start, and the map after 217 s. The forty sites took 300 core-hours.
