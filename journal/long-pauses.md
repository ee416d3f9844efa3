# Why the wide and full loads failed erratically

**Problem.** The wide load held 15,000 queries a second for six seconds, and then failed longer tries at 11,000. One run of the full load had [collapsed](borrowed-memory.md#the-full-loads-peak) for no known cause.

We ran both again at 4b860bc0 on a quiet machine, beside other clusters, and noted each host's CPU by thread, pauses, syncs and compaction debt for every try. Other figures here are from a busy machine, and are single runs.

## What the failed tries had in common

| Wide load's try | What one host did | Cause |
|---|---|---|
| 13,252 and 12,183 a second | Compactions took 20 and 27% of its core, while another host was 14 and 24% idle. Two of the usual load's four failures had 17 and 20%. | Each of three threads weighs a ninth of the loop. |
| 11,200 and 10,275 | It marked its heap, and paused for 30 to 45 ms every 3 or 4 s. | [The collector](#the-collector) |
| 9,427 | Six pauses took 1.3 s together, and it lost all of its shards. | The collector |
| 8,648, 7,934 and 7,279 | It was idle, while the other two woke its databases. | That loss |

So the search ended at 6,678, against 3,967 for 702dbc66.

## The collector

**The long pause.** That run kept no log of collections, and the pause did not come again, so its cause is inferred. G1 gives the young generation all free regions but a tenth. An array of half a region or more is taken from that tenth,
and the [overlay](flat-overlay.md) makes 7 MB of them a second. Logs of the wide load showed heaps of 1,443 MiB of 1,536 at the start of a pause. With no free region, a pause cannot copy, and a full collection may follow. One that we forced took 0.9 s.
A small program with 600 MB live and the same kind of garbage showed the first step:

| Options, over three mixes of large and small arrays | Young pauses | Those that had nowhere to copy to |
|---|---|---|
| As they were, with a goal of 200 ms | 492 | 17 |
| A reserve of a fifth | 426 | 0 |
| Regions of 4 MiB, in which those arrays are ordinary | 124 | 0 |

Both were kept, since users' large messages can do the same. Our first program had too little old garbage, and never failed. We also suspected a `System.gc()` for direct memory, but a host held only 14 MB of that.

**Marking without end.** G1 starts to mark when the old generation and a whole young one would fill the heap, which on the wide load was always. A cycle took 9 to 16 s at its low priority.
Then the pauses that clean old regions overran their goal, so G1 shrank the young generation to 80 MB: eight pauses of 50 to 60 ms in ten seconds. Now marking starts at a fixed 52%, a pause cleans few regions, and the goal is 120 ms.

**Most of a growing heap's pause was the kernel's.** With larger regions the usual load paused more, not less: 0.3 to 0.7% of the time. Pauses took either 11 to 17 ms, or 30 to 107 ms of which 20 to 70 were system time.
Those promoted into memory that had never been touched, which costs this virtual machine 3 ms a megabyte. G1 took that for the cost of copying, and collected three times as often.

| Option | Verdict |
|---|---|
| A floor under the young generation | Tried. G1 sat on the floor, with a pause every 4 s. |
| The whole heap, touched at the start | Reasoned about. Every idle node would hold 1.5 GiB, and a restart could take seconds longer. |
| `AlwaysPreTouch` alone | Reasoned about. The heap grows by 500 MB within a pause. |
| **A thread that keeps 64 MiB beyond the old generation touched** | Chosen. After its first second, no pause of 21 had over 10 ms of system time, and at 8,000 a second they took 0.3% of the time. It needs the heap's address, which is known only for heaps under 32 GiB. |

## Compaction

One thread for each core (e426d8a0) let the full load's fill pile up 48 to 51 files in level 0, where RocksDB slows writes down. So a host now has one for each core until there are 24 files, and then three. The next fill reached 29 to 42.
On the wide load, every fourth flush also had a level of 250 MB rewritten, so that 0.5 MB of new records a second became 10 MB of writes. Small flushes are now merged eight at a time.

## The full load's collapse

The suspect was reading ahead. Two clusters ran side by side on the quiet machine with no AOT cache, one with it and one without. For 50 s after their fills, three other writers kept the disk busy, so that a sync took 50 to 130 ms.

| Queries with no answer within a second, in each 20 s | With reading ahead | Without |
|---|---|---|
| 5,000 a second, busy disk | 70,289 | 95,165 |
| The same | 25,278 | 30,637 |
| 7,000, as the disk became free | 45,928 | 48,266 |
| 7,000, and then 9,000 | 0 | 0 |

So reading ahead is cleared. So are huge pages: the kernel never stalled to compact memory. No host read from its disk at all. The hosts were simply out of CPU, at 830 to 1,080 µs a query in the first step.
Their code for reads was cold, and the fill had left 7 to 8 GB of compaction, which made a page's load dear: workers took up to 37% of the core. Both clusters recovered within 20 s of the disk.

**The lasting collapse came by chance, in a later run at 99a16a67.** One host was overloaded while another was half idle and led nothing. During the fill, that one's store had fallen behind for 1.5 s.
A leader then hands its shards over, and it declined to lead for five minutes. All five shards had also gone to the same follower. The first run recorded no leaders, but a saturated disk is just what brings this on.

Now the rest lasts 5 s, and grows fourfold only if the stall comes again. Followers that are equally far share the shards, as they do after a death.

| One run each | Hosts that handed over during the fill | Late queries in the next 40 s, at 5,000 a second | Peak, held for 30 s |
|---|---|---|---|
| 99a16a67 | 1 | 51,585 | 5,405 |
| 194885a3, which also has the three threads above | 2 | 0 | 11,572 |

## What lost

Priorities were changed from outside in one warm cluster at 10,000 a second, eleven times 2 s each, in random order.

| Priorities | Reads over 10 ms | p99 in ms |
|---|---|---|
| As they are | 7.4% | 25 |
| SQL workers and background threads at nice 5 | 7.1% | 23 |
| That, with the bulk threads at nice 15 | 7.8% | 25 |
| Workers at nice 5, with short turns for the loop in place of the bulk threads | 12.6% | 27 |

A profile of the moments in which reads waited over 20 ms, set against the other moments, showed no one cause. Only two things stood out: pauses, and the staging of a checkpoint, which had twice its usual share.
Its slices are now 4 ms apart; that was not timed alone. The rest is a queue, since at 70% of the peak a core is nearly 90% busy.

## Taking turns with 702dbc66

These are the runs of the [manual](../docs/reference/performance.md#three-small-hosts). On a quiet machine, 702dbc66 and 6f079244 alternated three times, both under the generator of 6f079244. They hold all of that day's work, and not only this entry's.
A turn ran these commands at once, on 6, 8 and 12 cores, and took 280 to 338 s. For 702dbc66, the highest rate in each was 3,700, 6,000 and 5,500.
All 18 ended with the check of writes and usage, and counted no wrong answer. In the third run of 702dbc66, the machine's cores waited 59 s for their host, against 1 to 6 s in the others.

```sh
bin/load usual 2000:15 5000:45 5000:60 5000:40 lifecycles:12 8000:1 crash:35 --dir /tmp/a --port 20000 --servers CHECKOUT
bin/load usual 2000:5 5000:30 11000:15 peak 70%:30 --dir /tmp/b --port 20100 --servers CHECKOUT
bin/load usual --hosts-per-site 2 5000:15 11000:95 kill --dir /tmp/c --port 20200 --servers CHECKOUT
```

A cell has the CPU a query in µs, and the p99 in ms of a read, a write and a create to its first answer.

| Seconds of load | Run | 702dbc66 | 6f079244 |
|---|---|---|---|
| 5 to 35, in the second command | 1 | 597; 177; 200; 557 | 542; 17; 22; 72 |
| | 2 | 595; 73; 77; 299 | 580; 35; 42; 136 |
| | 3 | 600; 136; 148; 576 | 570; 46; 51; 159 |
| 15 to 60 | 1 | 580; 87; 105; 347 | 471; 13; 18; 54 |
| | 2 | 595; 186; 200; 528 | 521; 28; 34; 133 |
| | 3 | 576; 80; 88; 269 | 496; 16; 19; 61 |
| 60 to 120 | 1 | 523; 27; 32; 100 | 403; 7.2; 10.5; 36 |
| | 2 | 556; 173; 180; 498 | 399; 6.6; 8.9; 36 |
| | 3 | 511; 144; 149; 411 | 428; 7.3; 9.9; 39 |
| 120 to 160 | 1 | 505; 22; 24; 86 | 383; 7.4; 11; 42 |
| | 2 | 515; 112; 122; 332 | 390; 5.9; 8.6; 31 |
| | 3 | 531; 245; 268; 681 | 387; 6.1; 8.4; 33 |
| At 70% of the run's peak | 1 | 422; 29; 32; 112 | 271; 19; 25; 95 |
| | 2 | 470; 42; 47; 150 | 251; 13; 17; 56 |
| | 3 | 584; 97; 114; 287 | 280; 12; 15; 55 |

| In runs 1, 2 and 3 | 702dbc66 | 6f079244 |
|---|---|---|
| A lifecycle's CPU in ms | 9.4; 10.1; 12.1 | 7.5; 7.8; 6.6 |
| The usual load's peak | 9,062; 7,675; 6,486 | 14,128; 15,337; 13,015 |
| CPU µs a query at that peak | 323; 374; 442 | 207; 193; 226 |
| A read's p99 there, in ms | 254; 251; 430 | 114; 163; 79 |
| Seconds from killing every node until 99% are answered | 30; not in 35; not in 35 | 24; 23; 21 |
| Six hosts: a read's p99 in the 95 s before the kill | 19; 20; 18 | 20; 26; 24 |
| In the minute of the kill: p99 of databases led elsewhere | 21; 60; 54 | 89; 49; 88 |
| Of those led there | 119; 196; 242 | 304; 391; 513 |
| Their longest wait | 603; 822; 957 | 1,422; 1,447; 1,959 |

Against [16830575](slowest-percent.md#taking-turns-with-702dbc66), on another day, the p99 at 70% of the peak fell from 30 ms to 13. The peak did not rise: it was 14,832.
The youngest nodes' p99 rose from 21 ms to 35, though the ranges overlap. The longer goal for pauses is a suspect, and was not tried alone.
The six hosts were under three minutes old, and were at the target's 25 ms even before the kill. The killed host's clients also all go to one edge.
