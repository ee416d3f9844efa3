# The target's busiest region

## The problem

Three sites of five cores, 2 ms apart, must take 30,000 ordinary queries and 450 lifecycles a second, beside one database with 35,000. That database is another one every 5 s.
The aim was a p99 of 25 ms for reads, 35 for writes and 120 for a new database's first answer, with 99.99% answered. `bin/load region` is this load, and checks every answer.

Unless it says otherwise, a figure is from a virtual machine of 32 AMD EPYC cores that ran nothing else. Waits are p50/p99 in ms. A request that fails counts as 10 s, so a p99 of *failed* means that over 1% did.

## Lone reads on client loops were not enough

9219f978 and c2f1ced3 took turns. The first pair of runs lost a quarter of its CPU time to the machine's host. The release was measured for 15 s after 40 s of half the load, and c2f1ced3 for 30 s after 40 s, of which 15 were at the full load.

| At the full load | 9219f978 | c2f1ced3 |
|---|---|---|
| Ordinary read | 739/failed; 33/501; 48/failed | 60/223; 27/126; 27/128 |
| Hot read | 207/failed; 73/failed; 64/failed | 201/failed; 70/3,076; 76/4,854 |
| Queries that failed, in % | 41; 7.3; 7.8 | 4.4; 1.6; 2.0 |
| The protocol loops, in % of a core | 95 to 100 | 89 to 93 |
| Cores in use, of 15 | 7.9 to 8.3 | 9.2 to 9.5 |

At half of the load, the release's ordinary reads took 20/192, 5.7/23 and 7.3/27. So moving lone reads cut the failures to a quarter, and left the loops full. A third of a loop was still SQL, of writes and of forwarded reads.

## With forwarding and writes on client loops, the limit is the whole site

These are single runs of 25 s, of [query links](query-links.md) and [drafts](drafts.md) as they first were, in 06033f8a, which is on no branch. It also ran an overtaken read again, as described below.

| Variant | Ordinary read | Hot read | Hot write | µs a query |
|---|---|---|---|---|
| Defaults | 4.6/35 | 7.7/123 | 17/694 | 182 |
| A heap of 6 GiB, touched at the start | 4.6/88 | 14/1,992 | 36/2,155 | 191 |
| That, with no copies of the hot database | 4.8/94 | 8.7/3,203 | 22/3,967 | 192 |
| That heap, with three client loops and not four | 4.3/44 | 7.7/failed | 12/failed | 171 |
| That heap, with ZGC | 5.4/80 | 14/1,570 | 41/2,312 | 189 |
| That heap, with the JVM's usual inlining | 5.8/103 | 14/3,410 | 37/4,168 | 189 |

The guess was that the collector came next, since each host pauses for about 10 ms every 3.5 s. It does not: few bursts of slow queries began with a pause, and ZGC had the same ones. No option was changed.
Nor is it the first second of a hot database. The bursts came at any time in its five.

The protocol loops were now at 60 to 69%, and the hot site used 4.2 to 4.5 of its five cores. In five runs of the six, a hot site fell over a second behind, most often the second site. Its cores are 5 to 9, which may span two of the processor's caches; that was not checked.

| The hot site, with the defaults | % of a core running | And waiting for one |
|---|---|---|
| Four client loops | 289 | 75 |
| The protocol loop | 69 | 25 |
| SQL workers | 55 | 53 |
| Syncs | 7 | 21 |
| Compactions, checkpoints and compilers | 29 | 33 |

## The roofline

By the profile, a read costs a client loop about 24 µs of SQL, 15 of HTTP and JSON, and 16 in the kernel, whose loopback also does the receiver's part. The hot site takes 38,000 queries a second, so that is 2.1 cores.
Its protocol loop needs 0.6, the hot database's writes 0.3, the lifecycles' SQL 0.25, and the store and compilers 0.3. That makes 3.6 of five cores before any packet between nodes, and no part of it is over a quarter.
So this machine can hold the load, but at 70% or more, and twice the load needs a query to cost half as much.

## What was changed

These were profiled on 12 Intel cores of a busy machine. Its generator was full from 34,000 queries a second, so it shows shares of CPU and no waits.

### Reads that a commit overtook

The page cache has only a page's last stored version. When a commit was stored during a read, the read lost its page and went to a worker. The worker began with the version of the moment when it was given the read, which was overtaken again, so it searched the store twice for each page.
That was a quarter of the workers' time. It feeds itself: a busier host leaves its readers further behind. In the runs above, 12,000 to 48,000 reads were passed on, and the bad runs had up to two cores of work in threads that had since ended.

| Try | Outcome |
|---|---|
| Run the read again on the later version, up to four times | It is in the runs above, and did not end the collapses. It does nothing for a worker. |
| **Each version of a busy database refers to its 128 lately written pages** | The workers' loads of pages fell from 25% of their time to under 2%. These pages also need no lock, where all of a small database shares one in the cache. |

A database is busy from when two of its commits overlap until its head is stored, so a quiet one holds nothing.

### Management calls

A create's body was parsed twice on the protocol loop, once for the audit list, and its token was signed there. The connection's loop now does those. They were 3.7% of the protocol loop, at 207 lifecycles a second, and the site's CPU is the same.

### A connection for each thread

All of a host's loops took a hot database's connections from one stack, so each connection kept changing cores. A thread now prefers the one that it last used, and a schema that moves 256 times gets another. It gained nothing on the idle machine either, so commit 00fa7823 is reverted.
On the Intel cores this showed no gain beyond the noise: a query cost 183 µs without it, and 179 and 186 with it.

## Where that left it

Commit 9b2334a5 has all of the above, with paced confirmations and larger batches of writers. So these gains are of the changes together. It took turns with 9219f978, and no answer was wrong.
The region was measured for 30 s, after 22 s at half of the load and 23 s at all of it. Every request was answered, and every query within a second. The first run lost 2% of its CPU time to the machine's host.

| `bin/load region` at 65,000 | Three runs | Aim |
|---|---|---|
| Ordinary read, p99 | 24.5; 18.9; 15.4 | 25: met |
| Hot read | 44; 30; 21 | 25: met once |
| Ordinary write | 41; 36; 27 | 35: met once |
| Hot write | 75; 70; 40 | 35: missed |
| Create to first answer | 164; 139; 109 | 120: met once |
| The hot site's cores; its protocol loop | 4.4; 75% | |

Two more spans of 15 s followed in each cluster, each with one thing switched off. A cell has the p99 of a hot read and of a hot write. Later spans are warmer, and the second run took them in the other order.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| The 30 s above | 44, 75 | 30, 70 | 21, 40 |
| No connection for each thread | 46, 74 | 19, 37 | 19, 33 |
| No loop holds on to its core | 39, 51 | 20, 36 | 15, 24 |

So the guess about connections that change cores was wrong here too: a query cost 168 to 175 µs without that rule, and 173 to 177 with it. It should be reverted. Letting the loops move looks better, but warming explains some of that, so it needs alternating runs.

| `bin/load leader`, peak of queries a second | 9219f978 | 9b2334a5 | Ratio | Its protocol loop at 90% of that |
|---|---|---|---|---|
| 4 cores | 12,844; 15,197; 15,197 | 32,633; 32,566; 35,496 | 2.5; 2.1; 2.3 | 55 to 60% |
| 8 cores | 12,818; 16,429; 19,600 | 58,679; 58,679; 58,800 | 4.6; 3.6; 3.0 | 81 to 85% |

These had 12,000 databases and 24 s of warm-up, and a peak was held for only 8 s. The release's two clusters ran side by side. Its peaks ended on refusals in nodes about a minute old, so they may be too low, and the ratios too high.
At the peak of eight cores, a write's median was 330 to 440 ms and the host used 7.1 cores just below it. So the protocol loop and the cores fill at about the same rate.

On hosts of one core, side by side and under two minutes old, a query of `bin/load usual 5000` among 6,000 databases cost 473, 479 and 486 µs in the release, and 493, 473 and 497 now.

## The cores were not all in use

The next guess was that a query had to get cheaper. But a hot site of four cores had a p99 of 16 to 26 ms while it used only 2.9 of them, so the scheduler was traced first.
Unless it says otherwise, this section's figures are from 12 Intel cores of a busy machine: `bin/load region --cores 4,2,2 --homes 1 --databases 9000`, with the data in memory.
Variants took turns in one warm cluster, in random order.

### One client loop had half the work of the others

Over 15 s, the three client loops ran for about 67, 32 and 68% of the time, and the same one stayed light. Connections are dealt in turn, but requests are not.
The generator, like most pools, uses the connection that it got back last. After a burst those are the slowest loop's, so we think that loop attracts the load. We saw the imbalance, and did not trace its cause.

A busy loop now passes connections to the idlest one as it answers them: see `LoopBalance`. Four spans of 4 s each, at 32,000 queries a second:

| p99 in ms | Hot read | Hot write | First answer |
|---|---|---|---|
| As before, with `HomeCore` | 14, 10, 18, 13 | 28, 14, 25, 21 | 90, 52, 81, 72 |
| Without it | 16, 11, 13, 11 | 26, 14, 17, 15 | 98, 52, 55, 52 |
| With it, and the balance | 14, 18, 14, 10 | 20, 33, 24, 13 | 78, 101, 88, 52 |
| **The balance alone** | 12, 10, 13, 9 | 16, 14, 15, 12 | 60, 50, 55, 48 |

So the balance's own gain is small here, and much of it is the worst span. `HomeCore` held a loop on whichever core it had, even if another loop had the same one. It is deleted.
On the idle machine at 80,000 a second the two changes together showed no gain: a hot read's p99 was 45, 79 and 105 ms before, and 104, 43 and 77 after.

### A compaction kept a whole core

On the idle machine, compactions ran for 65% of a core and waited for only 11%, though they have a ninth of a loop's weight. Linux wakes a thread on an idle core, or else on its last, and a core with a thread at nice 10 is not idle.
So during a compaction the five loops and the workers shared four cores, and the hot site needs more than four. That explains the bursts which came at any time.

A thread that spins at nice 10 stood in for a compaction. These are geometric means of the p99 in six spans of 3 s, at 38,000 a second.

| | Ordinary read | Hot read | Ordinary write | Hot write | First answer |
|---|---|---|---|---|---|
| Free loops, beside that thread | 67 | 112 | 121 | 172 | 326 |
| **Each loop on a core of its own** | 31 | 32 | 57 | 63 | 164 |
| Free loops, and that thread as `SCHED_IDLE` | 22 | 23 | 32 | 36 | 108 |
| Free loops, with no such thread | 29 | 27 | 44 | 44 | 122 |
| **Each on its own core,** with none | 21 | 21 | 34 | 36 | 109 |

On 40 real sites, a core for each loop cut the median read by 8 to 26%, and `SCHED_IDLE` by 8 to 16%. `LoopCores` now deals the cores while the loops are busy.
`SCHED_IDLE` did better above, since workers can use that core too. It was not taken: a process without privileges cannot undo it, so a tenant whose scans fill every core would stop the compactions, and in the end all writes.

### Smaller changes

| Change | Its own gain |
|---|---|
| A busy node leaves 2 ms between a loop's calls for acks, and not 1 | On the idle machine at 80,000 a second, a query cost 154, 146 and 149 µs against 156, 151 and 162. A hot read's p99 was 209, 30 and 31 ms against 104, 43 and 77. The Intel cores showed no gain. |
| A busy connection keeps six pages after the first read of a version | 2% of a read's SQL, which is 0.4 µs. That was timed inside the node, with up to eight pages. |

### What gained nothing

| Try | Outcome |
|---|---|
| A connection for each thread, once more, timed inside the node | A hot read's SQL fell from 15.5 to 15.0 µs, and an ordinary one's rose from 27.4 to 28.5. |
| No copies, on the idle machine at 80,000 a second | A hot read's p99 was 99, 123 and 83 ms, against 104, 43 and 77. The ordinary median fell from 6.2 to 5.6 ms. |
| Loops at nice -5, or workers as `SCHED_BATCH` | No better, in runs that lost too much time to the machine's host to say more. |
| Turns of 0.3 ms for the loops and workers, beside the [sync thread's](write-tail.md) | In seven spans each, a hot write's median p99 was 27 ms with them and without. |
| Looking for locks | Client loops were blocked for 0.2% of their time. |
| Looking at the first moments of a hot database | Its first 50 ms have about 170 slow queries, which is 0.1% of those in its 5 s. |

The fleet's CPU for a query is a poor meter of such changes. What a loop saves, it spends on shorter turns and more packets: from 65,000 to 80,000 a second, the client loops' CPU rose by only 9%.

## Where it stands

This is commit 8adbf620, with all of the above and the changes to [a write's tail](write-tail.md). Each run was a new cluster under `bin/load region 32500:12 65000:43 65000:45`, and the table has the last step. No answer was wrong.
It did not take turns with an older build, so the comparison with the runs further up is between days. A sampler read each thread's time five times a second.

| p50/p99 in ms | Run 1 | Run 2 | Run 3 | Aim; goal | The least possible |
|---|---|---|---|---|---|
| The share of CPU time that the machine's host took | 23% | 1% | 0.3% | | |
| Answered | **99.0%** | 100% | 100% | 99.99% | |
| Ordinary read | 8.0/**54** | 5.0/13.2 | 4.7/11.6 | 25; 10 | 2, a round trip |
| Hot read | 14/**failed** | 6.4/17.5 | 6.0/14.9 | 25; 10 | 2 |
| Ordinary write | 17/**77** | 7.8/21.7 | 6.9/17.9 | 35; 15 | 2.5, with a sync |
| Hot write | 27/**failed** | 11/28.9 | 9.2/23.9 | 35; 15 | 2.5 |
| Create to first answer | 88/**285** | 44/88 | 39/73 | 120; 60 | Not counted |

So every aim was met in the two runs that had the machine, and none in the run that lost a quarter of it. That one refused 29,076 of the hot database's queries. No goal was met.
The step before, in the nodes' first minute or so, missed in all three runs: in runs 2 and 3 an ordinary read's p99 was 28 and 30 ms, and in runs 1 and 3 some creates were refused. The loops get their cores only after that minute.
Run 3 went on at 80,000 a second for 15 s, and answered everything, with p99s of 20, 26, 27, 38 and 103 ms in the table's order. Twice the load was not tried.

### Where the time goes

The hot site is the host whose client loops ran most in each fifth of a second. These are of run 3, in % of a core, so a site has 500.

| | The hot site: running; waiting for a core | Each other site |
|---|---|---|
| Four client loops | 289; 47 | 204; 35 |
| The protocol loop | 82; 9 | 66; 7 |
| SQL workers | 27; 20 | 24; 6 |
| The sync thread | 9; 15 | 14; 9 |
| Compactions, flushes, checkpoints and the compiler | 26; 68 | 26; 34 |
| Its cores: computing | 307 | 218 |
| In system calls, which are mostly sockets' | 63 | 60 |
| Delivering packets | 57 | 37 |
| Idle | 54 | 148 |

A host synced 895 times a second for 0.45 ms, so its log's disk was busy for 40% of the time. The hot site uses about 4.4 cores, where [the roofline](#the-roofline) counts 3.6.

Run 2 listed its slow queries. Each of the slowest 1% is put down to the first of these that held when it was due. The first row shows how much of the time each held.

| % | A collection, or four times its length after it | A hot database's first 150 ms | The machine's host took 15% of a core | The store's threads ran | The hot site had under 0.4 cores idle | None of these |
|---|---|---|---|---|---|---|
| Of the time | 3 | 3 | 8 | 22 | 15 | 49 |
| Ordinary reads | 33 | 1 | 26 | 9 | 16 | 16 |
| Hot reads | 32 | 2 | 24 | 12 | 11 | 19 |
| Ordinary writes | 19 | 2 | 28 | 16 | 13 | 21 |
| Hot writes | 21 | 2 | 30 | 19 | 13 | 15 |

Compactions no longer stand out. The collector now does: each host pauses for 6 to 18 ms about every 4.5 s.

### What stands in the way

- **Of 10 ms:** those pauses, which make a third of the slowest reads, and a hot site that is 89% busy. A collector that does not pause should be tried again, now that compactions no longer hide its gain.
- **Of twice the load, and of a machine that is shared:** the hot site has half a core to spare, and its protocol loop is 82% busy. The client loops' profile is flat. Reads' SQL is 31% of it and system calls 20%, and no function has over 3.3%.
- **At sites with little to do,** four client loops each send their own packets. On 40 real sites two loops cost 15% less than four. The balance could gather connections on few loops while those are idle. That is not built.

### Hosts of one core

These are still dearer than 9219f978, by 3 to 4%. Two clusters of each ran side by side under `bin/load usual --databases 6000 2000:5 5000:50 5000:35`, and swapped cores between runs. These are the last step's µs a query.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 9219f978 | 452; 458 | 389; 391 | 413; 409 |
| 8adbf620 | 464; 471 | 402; 400 | 431; 427 |

The loop costs the same. Workers cost 8 µs more, the sync thread 3 and the compiler 4. By a profile, the SQL of both threads together is as before, but a new database's first write has moved to a worker. Other work, spread thinly, has filled what the loop saved.

## What was not kept, or not built

| Idea | Outcome |
|---|---|
| Turns of 0.2 ms for the protocol loop and the sync thread, so that they take a core as they wake | The sync thread waited for 11% of the time and not 20%. The loop waited as long as before, and a write's median stayed at 8.5 ms. |
| No copies for a database whose other edges send few reads | A copy's question then serves about one read. But copies take a sixth of the reads off the site that is short of cores, and the run above shows no gain. The rule is as it was. |
| A delete counts only its own database's activity, and not the shard's | Reasoned only. It would save 1% of the loop, but the deletes happen to spread out what would be one long pause each second. |
| A cheaper search of the store's overlay | It is 8% of the protocol loop, which is 1% of a hot site. |
| Halving the catalog's cost for each change | Not begun. It is 7% of a protocol loop here, at a thirteenth of the fleet's changes. |

## The final code of 0.6.0

This is 3d7ab919, with the command and steps of [Where it stands](#where-it-stands). Each run was a new cluster on the idle machine. 9219f978 did not take turns with it here. No answer was wrong.

| p50/p99 in ms | Run 1 | Run 2 | Run 3 | Aim; goal |
|---|---|---|---|---|
| Seconds of CPU used; waited for the machine's host | 2,627; **725** | 2,361; **679** | 2,690; 20 | |
| Answered | **84.1%** | **94.0%** | 100% | 99.99% |
| Ordinary read | 23/177 | 14/94 | 4.8/12.0 | 25; 10 |
| Hot read | 176/failed | 42/failed | 5.9/14.7 | 25; 10 |
| Ordinary write | 52/434 | 25/124 | 6.4/17.0 | 35; 15 |
| Hot write | 263/failed | 82/failed | 8.3/22.4 | 35; 15 |
| Create to first answer | 237/1,009 | 126/407 | 38/70 | 120; 60 |
| The largest host's resident memory, in MiB | **7,806** | **6,309** | 3,845 | |

**So the aims held in one run of three, and no goal was met.** An hour earlier 8c12fd80 had the whole machine, and met every aim over 30 s: 11.8, 16.2, 20.1, 26.4 and 80 ms in the table's order.
Counting the runs of 8adbf620, all four runs that had the machine met the aims, and all three that lost a fifth of it did not. The starved runs refused almost only the hot database's queries. Their memory doubled, within a budget of 18 GiB, and that was not explained.

### Twice the load

| Build; queries a second | Hot queries refused | Others refused | An ordinary read | Cores of each host | Protocol loops, % |
|---|---|---|---|---|---|
| 8c12fd80; 90,000 for 10 s | 4% | None | 6.6/60 | 4.5, 3.9, 4.3 | 76 |
| 8c12fd80; 130,000 for 12 s | 44% | 0.2% | 30/199 | 5.0, 4.9, 4.8 | 71 to 87 |
| 3d7ab919; 130,000 for 12 s | 56% | 0.2% | 19/173 | 4.7, 4.9, 4.7 | 79 to 82 |

**The cores fill first,** at all three sites, and the protocol loops still have time left. Client loops take 57 to 60% of the CPU. At about 150 µs a query, twice the load needs 19.5 cores, and the sites have 15.

### Collectors that do not pause

Each was one run of 8c12fd80, with its heap touched at the start and an AOT cache of its own. Both lost time to the machine's host, so **their waits say nothing about pauses.**

| | Seconds waited for the host | µs a query | An ordinary read | A hot read |
|---|---|---|---|---|
| G1, as shipped | 3 | 174 | 4.7/11.8 | 6.0/16.2 |
| ZGC, with 3 GiB | 1,255 | 196 | 15/281 | 31/failed |
| Generational Shenandoah | 313 | 193 | 6.6/37 | 11/128 |

Starved runs of G1 cost as much more, so the CPU does not settle it either. G1 stays, and the question is open.

### Hosts of one core, once more

The [manual](../docs/reference/performance.md#three-small-hosts) has the runs, now with the load's own 36,000 databases. **The aim of no worse than 9219f978 is missed:** a query cost 1% less in the second minute, and 4% more in the third.
In that minute the loop took 299 µs against 302, the workers 22 against 14, the sync thread 37 against 33, and the second compiler 13 against 10.

**The first minute is worse.** The three new clusters refused 2,387, 6,736 and 2,048 of 300,000 queries, and a read's p99 was 3.8 s or more. The old ones refused none, with a p99 of 0.2 to 0.5 s.
The new fill is 16 to 25 s shorter, so those nodes were younger. On Intel cores their compiler also took 124 µs a query in that minute, against 62, and 89 at 2eaa34fe, which has no profiles in its AOT cache. Neither cause was tested.

Nothing was changed for these hosts. These guesses were looked at, in profiles on 12 Intel cores:

| Guess | What was found |
|---|---|
| Compactions are a tenth of the cost. | They took 0 to 22 µs in spans of 30 to 60 s, mostly for the fill's tables. They took under 2 µs in the third minute of all six clusters above. |
| Moving a new database's first write to a worker is the difference. | It adds 2.9% there, and takes 2.2% off the loop. |
| Some part has grown. | No other function that both builds have grew by more than 1.3% of the whole, and the largest only moved between callers. |
| TLS between nodes has calls to spare. | It is 7% of the loop, and four fifths of that is inside BoringSSL's own read and write. |
