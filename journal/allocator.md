# An allocator that needs no trim

## The problem

At 702dbc66 the JVM trimmed the C library's heap every 30 s, because that library keeps what SQLite frees, in an arena for each of many threads.
Once connections had fragmented the heap, a trim held the arenas' locks for 150 to 520 ms. On the usual load, 99% of the slowest 1% of reads coincided with one.
The C library's `malloc` and `free` were also 9% of the loop at the customer's rate. About three quarters of that was SQLite's, and most of the rest RocksDB's.

## The options

The plan was to preload jemalloc, as the first experiments had done. It has to come from a package whose hash can be pinned, for x86-64 and for Arm.

| Option | Verdict |
|---|---|
| Preload conda-forge's jemalloc | Rejected after reading its recipe and symbols. It is built without `initial-exec` thread-local storage, and users report that such a build crashes in the dynamic linker when it is preloaded on glibc 2.39 and on Rocky Linux 8.10. It also does not replace `aligned_alloc`, so a library that called that would hand jemalloc a foreign block. It would have passed every test here, on glibc 2.36. |
| Preload conda-forge's mimalloc | That build does not export `malloc`, and none was found for Arm. |
| Preload conda-forge's tcmalloc | None was found for Arm. |
| RocksDB's or Netty's jars | Not tried. Neither offers an allocator to other libraries. |
| No trim, and nothing else | Not tried. One large statement on each of 64 workers would leave its memory in as many arenas. |
| **jemalloc from LWJGL's natives, for SQLite alone** | Chosen. It is on Maven Central for x86-64 and Arm, and is built to be loaded by `dlopen`. Its functions fit `sqlite3_mem_methods` as they are, so no C is needed, and no launcher has to set a variable. |

A thread of jemalloc's gives unused pages back over about 10 s. RocksDB, TLS and the JVM stay with the C library, untrimmed.

SQLite grows into a block's real size, and [a simulation once failed to replay](reusing-connections.md#what-went-wrong) for that reason. jemalloc's sizes depend on the request alone, which `JemallocTest` holds.
A stream's memory is now counted in those sizes, which are up to a quarter above what was asked for. The 24 bytes of headers for each block are gone.

The library for Arm has not been run. The gain in CPU was not timed by itself.

## Memory without the trim

The usual load ran at the customer's rate for 41 minutes, on a busy machine, with every answer of its finished runs right. This is the host that had most, in MiB.

| Minute | 2 | 5 | 10 | 15 | 20 | 25 | 30 | 32 | 33 | 37 | 38 | 41 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Resident outside the Java heap | 896 | 1,057 | 1,164 | 1,289 | 1,327 | 1,351 | 1,369 | 1,370 | 1,406 | 1,408 | 1,426 | 1,420 |

It rose while the caches filled. In the last ten minutes it was level, but for two steps where a new generator opened thousands of connections at once. The budget for that memory is 2,560 MiB.
The live heap stayed at about 215 MiB. An hour was not run, and neither was the wide load.

## Large blocks

The guess that the C library needs no trim once SQLite has left it was wrong for large databases. Past the full load's peak, a host held 3,970 MiB, where 702dbc66 held 2,776. The heap, which no longer shrinks, may be part of that.
Four clusters then took 300 full databases and were overloaded, side by side, for 130 s in all. One run each, and the MiB outside the heap of one host:

| The C library's setting | At the host's most | At the end |
|---|---|---|
| None | 1,153 | 1,153 |
| Two arenas | 1,100 | 1,100 |
| **Blocks from 128 KiB are always mapped apart** | 808 | 764 |
| A trim every 10 s | 999 | 742 |

That setting was shipped first, and treated a symptom.

## One arena

The whole full load was then offered 20,000 queries a second for 40 s, on a busy machine, and each part was counted: by the JVM's tracking of native memory, by `smaps`, and by `mallinfo2`. One run each, and the MiB of the host that had most.

| Part | With large blocks mapped apart | With one arena |
|---|---|---|
| The Java heap, of which under 300 were live | 1,536 | 1,536 |
| In use from the C library: cached pages, network buffers, RocksDB's cache and memtables, the JVM's tables | 870 | 631 |
| **Freed, and kept by the C library** | **611** | **103** |
| The rest: SQLite, the collector's tables, classes, code, mapped files and stacks | 369 | 362 |
| Resident | 3,386 | 2,632 |

The second cluster had been restarted after its fill, so it lacked about 160 MiB of network buffers, and its block cache was 64 MiB smaller. It also had huge pages.

The cause was RocksDB's cache. Its blocks are allocated by whichever SQL worker misses a page, and the C library gives each thread an arena. One worker does most of the work for a while, so the whole cache moves into its arena.
Then another takes over, and the first arena stays as large as it was. The kept memory grew from 372 MiB to 611 in those 40 s, and its only bound was the cache's size times the number of workers.

With one arena, freed memory serves every thread, so the C library holds no more than its users have needed at once. Blocks under 2 MiB come from that arena again, which spares each new memtable its page faults.
The setting has to be in the environment: the library fixes its limit on arenas when the ninth thread allocates, and the JVM has that many before `main`. The price is one lock for blocks over 1 KiB, which was not timed on a host of many cores.

The budget's shares added up to all of it. RocksDB's cache and memtables each gave up a sixty-fourth as slack. The memtables' share had only started flushes, and one space could hold 320 MiB; now its writes stop at 192.
The caches have since come to [borrow](borrowed-memory.md) 640 MiB more of the budget, so that host now holds up to 3,403 MiB.
Network buffers are bounded by the edge's and the links' own limits, and by no ceiling of the JVM's.

## Huge pages

A chase of pointers through 256 MiB took 355 ns a step on ordinary pages, and 196 on huge ones, on a busy machine. So we expected several percent from putting all native memory on them. It gave [about 1%](flat-overlay.md#what-each-change-gained), which is within the noise.
The C library's one arena and the cache of pages keep them. For jemalloc they were taken back in 931d50fd, since it has an arena for each worker, and each would hold whole huge pages.
They [came back](rare-and-cold.md) with fewer arenas.
