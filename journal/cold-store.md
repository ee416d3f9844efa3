# A store that has outgrown its caches

**Problem.** With terabytes on a host, a database's record is seldom in memory, and the loop read it from the disk while every other query waited.
A study imitated that with a cache of 256 KiB, 20 open tables, 1 ms more for each read, and the kernel's cache emptied twice a second. Another account's p99 rose from 10 ms to 33.

A trace of the loop's reads during 4,000 queries found four sources: applying counts of rows read (1,499), look-ups of names (1,088), wakes (1,077) and applying commits (650). Client loops read nothing.

| Option | Verdict |
|---|---|
| Keep every record in memory | A million on a host would take the heap. |
| Read on another thread, and hand the value over | It may be stale by then, which needs a guard in each cache. |
| Read on another thread only to warm RocksDB's cache | Chosen. A key that is left out costs time, and never an answer. |
| Do so whenever RocksDB's own cache misses | Not built. Where the kernel has the data, each wake would pay two hops between threads for a read of microseconds. |
| Do so while the loop's reads are slow | Not built. On a busy core they all look slow. |
| Do so while the kernel counts reads from the disk for this process | Chosen. |

| In that test, on an idle machine, in turn | Before | After |
|---|---|---|
| Another account's p99 for reads, ms | 26.5, 16.9, 36.4 | 17.4, 19.2, 12.5 |
| For writes | 32.1, 26.7, 33.5 | 14.3, 25.0, 15.8 |
| The loops' reads from the disk in 10 s | 2,862, 2,572, 3,296 | 1,472, 1,553, 1,595 |

The goal was 12 ms. On a store whose compactions had ended, nearly all that was left was upkeep which reads the same keys every second, and two thirds of it was the ledger's search for audits. That search now stops once it has found none.

That was expected to meet the goal, and did not. Two more runs, just after a fill and on a busy disk, gave 199 and 37 ms, with about 2,000 reads on the loops. A third, with 4 ms for each read and a trace, broke down into elections and waits of 11 s.
In that trace the loop read records again that had just been fetched, or should have been. The likely cause is that 256 KiB and 20 tables cannot hold what one read of an unsettled store needs, so the choice above, only to warm the cache, fails there.

What to try next: hand the value over, keep `Terms.idAt` in memory, and move the reads of `DeletedAccounts`, `JobDesk`, `LoadMeter`, `Trimmer` and a new leader's scans off the loop.

## Caches

The index repeated each key whole. With a restart interval of 8, indexes and filters take 1.3 MB for each GB of data, where the study found 3.3. The open tables follow the limit on descriptors.
The cache still follows the node's memory and not its data, since the memory's parts add up to a promised budget. The manual gives the ratio.

## A bulk load's peak

The tables peaked at twice their final size. RocksDB merges level 0 within itself while another merge of it runs, and starts none into the next level meanwhile. Under a steady load those merges overlap without end, and all the data then goes down in one compaction.

| One run each, of 4 GB on a busy machine | Peak over final size | Ingest, MB/s | Until settled, s |
|---|---|---|---|
| As it is | 1.99 | 79 | 74 |
| No merges within level 0 while it is large | 1.55 to 1.73, and writes stalled | 59 | 94 |
| Imports wait while level 0 has 400 MB | 1.18 to 1.20 | 39 | 111 |

The last meets the goal of 1.3, and halves the speed of every large import to save a few GB for half a minute. Neither was kept. Both were a few lines in `CompactionThreads` and `Uploads`, and were not committed.

## A database of 2 GB

With `request_millis` raised, on a busy machine, `quick_check` took 23 s, `integrity_check` 33 and 46 s, and `VACUUM` 49 s. For 500 MB they took 4, 3 and 13, and 8 s. The manual states the limit.
