# When a query misses its connection or its pages

**Problem.** With 200,000 databases at Zipf 0.8 on three hosts, half of the queries opened a SQLite connection and half missed a page.
That was 43% of the CPU. A host kept 65,536 databases awake, with pages for a seventh of them, and 3,300 connections.

No cache can hold the connections. A host has 33,000 schemas of their own, and a model of the pool gave 0.27 misses a query with 3,000 places
and still 0.23 with 4,500. So the miss had to become cheap.

## A missing connection

`SessionBenchmark` runs a join over 30,000 databases that each have their own schema, so nine queries in ten miss. These are µs of one thread's CPU
on a busy machine, whose speed drifted by up to a half. Only the two figures of one row were taken together.

| Change | Before | After |
|---|---|---|
| Load the schema into a stale connection of the same account, and neither open nor close one | 173 | 84 |
| Drop a seldom used schema as its stream ends, and keep the connection as its account's spare | 65, 68 | 44, 45 |
| Keep no pages with an idle connection, unless it is busy with one database | 57 | 40 |

Plain SQLite takes 33 µs to load a schema, compile and run such a join, with everything in the processor's cache. That is the floor of this design.

- **Most of a miss was cold memory.** After the first change, a quarter of it was freeing the victim's schema, which nothing had touched for seconds. A schema
  that is dropped at once is freed from the cache, and the next miss gets those same blocks from the allocator. The third change does the same for pages.
  It also took an idle connection from about 50 KiB to 33, and a point read over 10,000 databases, half with their own schema, from 15.5 µs to 11.6.
- **Dropping at once is also a better policy.** In the model, keeping only the schemas that miss twice in a short while gave 0.22 misses for 0.27.
  The price is that a burst of queries on a cold database loads its schema twice.
- **Freeing makes no call into Java.** jemalloc counts what each thread frees, and a connection reads that count before each allocation and after each call.
  That halves the upcalls, and ends the question about each block's size, which was 17% of loading and compiling in a cluster's profile. Some of that moved into `free`.
  It was not timed alone. Allocating must still ask, since that is where the limits on memory, time and stack hold.
- **Opening reads no page.** Before, a turn on the loop opened a connection, missed page 1 and closed it again. An open with its first query and close took 90 µs before this work,
  and 68 once functions were also defined only where mentioned. A query that the first wrong guess below put back has added to that: it took 93 on a far busier machine.

On the wide load, a host then opened 0.02 connections a query, of which most belong to new databases. They are closed because they have met an empty file.

| Set aside | Why |
|---|---|
| One scratch connection for all accounts | No connection may serve two accounts. |
| Share a loaded schema between databases that differ only in tables that a statement does not use | It would end nearly all of this load's misses, but only because its own schemas are one extra table. Real ones are other apps. |
| Compile a visitor's statement in the lookaside, and do not keep it | 43 and 50 µs, against 44 and 45 |

## A missing page

| Change | Loads a query on the wide load |
|---|---|
| At the start, from the earlier profile | 0.61 |
| Leave out each page's zeros, and load a small database whole at any miss | 0.10, besides wakes |
| Let all pages of a small database share the uses of its first | 0.03, besides wakes |

The last two were counted on one host, four minutes after a restart, just as its cache had filled. In a model of the steady state, the last change gave
0.13 loads for 0.19. A page that only some queries need was evicted alone, and its next miss read the whole database again.

The cache was a table of 4 KiB slots. It is now a log of records in slabs, with an index of one word a page. A list of small blocks for each page would need no
compaction, but would scatter a full page over 16 places.

On the full load, a page's load is RocksDB's seek for 70%, and making and closing its iterator for 20%. The profile is flat and cache-cold: reading the file is 5%.
Half of the block cache is now kept for indexes and filters; that was not measured alone. Two things have headroom, and were not built:

- A second cache in a plain file would make a load one `pread`. With `RWF_NOWAIT` the loop could even do it, and save the trip to a worker. It needs room on the disk, and its own handling of faults.
- Each worker could keep its iterator. That would pin old memtables while the worker sleeps.

## The peaks

One run of `bin/load` for each load, at 38adb5f2 against 702dbc66, on an otherwise idle machine of 32 cores. These figures hold all of that day's work, not only this entry's.
The six clusters ran side by side and shared one disk, which stalled writes for a second while the others were being filled. The system's cache held all of the full load's files.

| Load | Peak a second | 702dbc66 | Ratio, and the goal | CPU µs at the peak | A read's p99 in ms at 5,000 a second |
|---|---|---|---|---|---|
| Usual | 12,561 | 6,986 | 1.80, for 2 | 235, against 414 | 41, against 95 |
| Wide | 9,720 | 5,405 | 1.80, for 2 | 305, against 544 | 16.5, against 237 |
| Full | 8,248 | 6,422 | 1.28, for 1.5 | 355, against 446 | 66, against 151 |

So all three goals were missed, and so was a p99 of 10 ms. The search's steps are 9% apart. The usual and wide loads held 14,900 and 13,700 for six seconds.
At their peaks, a wide query costs 70 µs more than a usual one, where it cost 130 more. A full one costs 120 more, so that is where page loads have headroom.
Past the full load's peak, a host's resident memory was 3,970 MiB, against 2,776. The cause was not found.

## Wrong guesses

- **`SELECT like(0, 0)` looked as if it read no page.** SQLite reads the schema for any `SELECT`, to learn the text's encoding. A page that was refused there left a connection
  without its statistics, and `ReuseDifferentialTest` failed 12 seeds of 20. Finding the patterns' definitions as SQLite allocates them needed no statement, but failed on a build with ICU, which has defined `like` already.
  That query now runs after the first schema has loaded.
- **A schema is not all that SQLite keeps of a file.** It never forgets the encoding. Connections pass only between files of one format; without that rule, 18 seeds of 20 fail.
- **Fixed shares of the pool were the wrong measure of "stale" and of "lately".** Twice, an account whose schemas came round in turn stayed out of a pool that was full of dead connections.
  Both are now measured against the age of another connection.
