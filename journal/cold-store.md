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

That guess was half of the truth, as the next section shows.

## Handing the value over

The loop's reads were traced again, this time by RocksDB's own count of blocks read on that thread. Each row adds one change. They are single runs of the same test on a busy machine, so only the counts mean anything.

| Change | The loops' reads from the disk in 10 s |
|---|---|
| None; 1.5 GB | 2,631 |
| The fetched value is kept for the loop | 406 |
| A store that turns cold is noticed in 20 ms, not 500; the searches for deleted accounts, jobs and pinned outcomes stop once they find none; the shards' numbers stay in memory; a shard's largest databases are fetched | 74 |
| The same code on 1 GB, just after a drain | 439 |
| A key whose index is not cached is fetched too; the same store, by then settled | 17 |

Handing over had been rejected because each cache would need a guard against stale values. One guard is enough, if the values lie just below the overlay: the tables change only by taking in a layer, and that layer knows its keys.
The simulator's cold disks now read at the start of a fetch, which gives the oldest value possible, so its judges check that guard.

Half a second of not knowing that the store was cold was 5% of a test of 10 s, and made nearly all of the records' reads that were left in the second row.

**The wrong guess.** We had blamed the small cache for evicting what had just been fetched. But many records were never fetched at all. `keyMayExist` reports a key whose index or filter is not in the cache as found, with an empty value, and that passed for a record in memory.
In a test of RocksDB alone with a cache of 16 KiB, it did so for 1,977 of 2,000 keys. The last row's store had settled, so its 17 is not that fix's own gain.

A comparison on an idle machine before that fix gave p99s for reads of 16.1, 8.6 and 14.1 ms, against 6.9, 13.1 and 6.6 with the first two changes. It says little, since whichever version ran first after the drain was the slower.

The last fix was not timed on an idle machine, so the goal of 12 ms is not shown. With the default caches, the same test gave 3.9 ms for reads and 6.1 for writes.

**The loop still reads the disk,** so the aim of no such read is missed. `flotilla_store_loop_read_bytes_total` counts it. These are left:

| Source | Calls that read a file, in one traced run on three hosts | Why it was left |
|---|---|---|
| `Trimmer`, for the catalog's old entries | 9 to 12 | It reads and sweeps in one step, and would need a second look at the horizon. |
| An account's groups, for an edge | 2 to 4 | It is a scan, and only single keys can be fetched. |
| An account's total, at a follower's first commit for it; the ledger's records | 0 to 30 | The commit does not name its account, so it would take two fetches in a row. |
| `Terms.idAt` | 0 or 1 | A follower reads it once for each leader. A copy in memory would have to follow snapshots, resets and heirs, and a stale one would give a wrong stamp. |
| A leader's first search for pinned outcomes | 0 to 2 | It comes once for each replica that is opened. |
| A new leader's scans, management calls, and records in the first 20 ms | Not counted apart | |

## Caches

The index repeated each key whole. With a restart interval of 8, indexes and filters take 1.3 MB for each GB of data, where the study found 3.3. The open tables follow the limit on descriptors.

| Option for RocksDB's cache | Verdict |
|---|---|
| Size it by the disk | A large, empty disk would take memory from the pages. |
| Size it by the tables, at the start | A host that is refilled or grows would wait for its next restart. |
| Let it grow beyond the budget | The budget is a promise. |
| A 250th of the tables, from what statements lend to the page cache, and at most half of that | Chosen. On a host of 4 GiB it grows from 128 to 384 MiB, between 34 and 100 GB of tables. |

RocksDB's Java classes cannot resize a cache, so that is one call of its C interface. A test resizes an open store's cache. No store of that size was run, so neither the gain nor the cost to the page cache has been measured.

## A bulk load's peak

The tables peaked at twice their final size. RocksDB merges level 0 within itself while another merge of it runs, and starts none into the next level meanwhile. Under a steady load those merges overlap without end, and all the data then goes down in one compaction.

| One run each, of 4 GB on a busy machine | Peak over final size | Ingest, MB/s | Until settled, s |
|---|---|---|---|
| As it is | 1.99 | 79 | 74 |
| No merges within level 0 while it is large | 1.55 to 1.73, and writes stalled | 59 | 94 |
| Imports wait while level 0 has 400 MB | 1.18 to 1.20 | 39 | 111 |

The last meets the goal of 1.3, and halves the speed of every large import to save a few GB for half a minute. Neither was kept. Both were a few lines in `CompactionThreads` and `Uploads`, and were not committed.

An import of 3.2 GB with tables of 4 MiB peaked at 1.64 times. Two of 10.6 GB, which [failed](bugs/import-starts-again.md), peaked at 13.6 and 9.8 GB, where the data would take about 6.7.
So the merges cost more than disk: level 0 reached 42 files there. The paced variant may be worth its price after all.

## Databases of real sizes

`bin/load sized 2000:20 2000:30 peak:10` ran once, on an idle machine with the fleet's folders in memory. It filled 2,000 databases in 123 s. Compactions then took half of each host's one core.
The p99s for reads and writes were 163 and 192 ms in the first 20 s, and 7.4 and 9.4 in the next 30. The peak was 12,701 queries a second, with at most 3,182 MiB and no wrong answer.

## A database of 2 GB

With `request_millis` raised, on a busy machine, `quick_check` took 23 s, `integrity_check` 33 and 46 s, and `VACUUM` 49 s. For 500 MB they took 4, 3 and 13, and 8 s. The manual states the limit.
