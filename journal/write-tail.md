# Where a write's and a create's time goes

**Problem.** In [the busiest region](busiest-region.md), a write's p99 was 27 to 41 ms, a hot write's 40 to 75, and a new database's first answer 109 to 164. A profile shows where CPU goes, and not where the slowest 1% wait.
So a temporary build stamped every write at each hand-over, and every sync and create. It also kept RocksDB's events and the collector's pauses.

## The table

This is `bin/load region` at its full 65,000 queries a second, on 32 AMD EPYC cores that ran nothing else, with connections balanced among client loops and no loop tied to a core.
The machine's host took about 7% of the CPU time, so the tails are longer than in other runs. There are six spans of 11 s. Cells are p50/p99 in ms, and then the mean among the slowest 1% of the whole.

| Phase on the leader | The limit | Ordinary write | Hot write |
|---|---|---|---|
| Its turn and its draft, on a client loop | 0.05 | 0.13/4.9; 9 | 0.0/47; 26 |
| Crossing to the protocol loop | 0.01 | 0.34/19; 23 | 1.1/31; 28 |
| The write lock, and SQL if it had no draft | 0 | 0.0/3.2; 5 | 2.9/90; 59 |
| Waiting for a round of the log | 0 | 0.76/7.3; 5 | 0.64/7.8; 4 |
| From the log's append until it is applied | 2.5 | 7.2/54; 97 | 11/172; 214 |
| In all | 2.6 | 8.9/83 | 18/261 |

The limit is one round trip of 2 ms, one sync of 0.45 ms, and the SQL.

| Part of a sync, on any node | p50/p99 |
|---|---|
| The sync thread waits for a core | 0.06/3.1 |
| The disk | 0.45/3.9 |
| The loop gets to the result | 0.09/4.2 |

| Part of a create, at the sequencer | The limit | p50/p99 |
|---|---|---|
| Stored and published. The central store's write is 1.3/4.9 of that. | 3.8 | 11/27 |
| Committed by its shard | 4.5 | 12/87 |

A first answer is a create, two writes and a read, so its limit is about 16 ms. Its median was 58.

**The slowest were slow because protocol loops were late.** A write passes one four times: at its arrival, twice at a follower, and to be applied. Those loops were busy 66 to 68% of the time, and some write waited over 8 ms to reach one during a quarter of the run.
The longest such spells all came while a compaction or a flush ran. But those ran for 60% of the time, so that alone proves little. With the data in memory and a site at 70%, a write's p99 was only 3 to 5 ms over a read's.

## Wrong guesses

- **The disk.** On a machine that others were building on, nearly every slow write was a stall of the disk, which all nodes met at once. On the idle machine, syncs of over 8 ms added up to 1.9 s of 136, and slow writes were to be found nearly all the time.
  A writer that streamed 200 MB a second did not lengthen another file's syncs either, so RocksDB got no rate limit.
- **That RocksDB flushed every second, for its range deletions.** It logs each of six spaces apart. A host flushes every 3.3 s, because it logs about 12 MB a second. Compactions, flushes and checkpoints are 19 µs of a query's 180.
- **That the protocol loop has a large part to cut.** Applying is 17% of it, the kernel's sends 8%, TLS 4% and the overlay's searches 4%. No other part is over 3%.

## What was tried

Variants took turns in that one cluster, for six spans each. These are the medians of the spans' p99s, with their ranges.

| | As it was | Turns of 0.3 ms for loops and workers, and 0.1 for syncs |
|---|---|---|
| Ordinary write | 84 (42 to 211) | 49 (39 to 239) |
| Hot write | 180 (64 to 637) | 68 (48 to 508) |
| First answer | 296 (167 to 566) | 188 (155 to 554) |
| The sync thread's wait for a core, over all spans | 3.1 | 1.1 |

The ranges overlap, and pooled over all spans the writes' p99s were no shorter. So only the sync thread got short turns, since its gain was also there in each of nine local spans. Lowering the client loops' priority showed nothing beyond the local machine's drift.
A later trial on 12 Intel cores, with one site at 85% and eight spans each, had a write's p99 at 25 (15 to 63) without short turns and 19 (17 to 33) with them. That includes the sync thread's gain.

| Other change | Its own gain |
|---|---|
| A management call's audit entry is synced at once, where it waited up to 4 ms for company. | None that showed at the full load, where syncs follow each other anyway. At 3,000 queries a second, an earlier trial had a create's median fall from 9.2 to 5.8 ms. |
| No write is drafted while its database's log is full, and a batch takes only as many writers as fit. | Among 40 sites, an overloaded host had thrown away 1,600 drafts a second. In the simulator, 800 writers behind slow disks wasted 32 runs, and now waste at most 16. It was not timed on real hosts. |

## No cells

The plan was to put several protocol loops into one process, if one was still full at eight cores. It is full there, but so are the cores.

| `bin/load leader` on eight cores | The host's cores | Its protocol loop | A write's median |
|---|---|---|---|
| At 36,000 queries a second | 5.2 | 67% | |
| At the peak, 59,500 to 64,700 | 9.5 to 10.8, with both followers | Full, by extrapolation | 124 to 175 ms |

The followers take about a quarter of that, which leaves the leader over seven of its eight cores. So a second loop would raise the peak by about a tenth, though writes would wait far less near it.
The target's sites have five cores, and there the cores fill first. Cells would split the store, the memory budget and the metrics, for hosts that the target does not have. They were not built, and the manual says to give a host at most eight cores.

## The peak of one host

9219f978 and e1f6b6b3 each had two clusters, with 36,000 databases and a budget of 12 GiB for each node. All four were filled and warmed for 90 s together, and then kept running.
Each of three turns warmed a cluster for 14 s more, searched for its peak, and held that for 15 s. Two clusters ran at a time, on separate cores but for their generators. The machine's host took 4% of the CPU time. No answer was wrong.

| Queries a second | 9219f978 | e1f6b6b3 | Ratio |
|---|---|---|---|
| 4 cores | 10,977; 10,955; 12,989 | 39,641; 36,443; 36,368 | 3.6; 3.3; 2.8 |
| 8 cores | 14,099; 12,962; 16,717 | 59,511; 59,511; 64,734 | 4.2; 4.6; 3.9 |

We had guessed that the release read low in earlier runs because it was cold. Warm, with three times the databases, it read lower still: its loop was 92 to 94% busy at 11,000 a second.
Against its best peaks in any run, 15,197 and 19,600, the worst ratios would be 2.4 and 3.0.
