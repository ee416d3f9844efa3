# Caches that borrow the statements' memory

**Problem.** A host of 4 GiB cached 320 MiB of pages and 192 MiB of connections, while 768 MiB were set aside for large statements and nearly always unused.
On the full load, loading pages was 23% of a host's CPU just after the fill. On the usual load, a host needs about 8,000 connections of 41 KB.

## The options

| Option | Verdict |
|---|---|
| A second cache in a plain file, read on the loop with `RWF_NOWAIT` | Reasoned about. It would nearly end the full load's misses, but only because that load does not limit the kernel's cache. A machine of 4 GiB would gain no more than from the last option, and would write each page to its disk again. |
| Pages in RocksDB's blob files | Reasoned about. Compactions would no longer copy them, but a deleted database's space would come back only as whole files age. |
| A larger fixed share | One statement of the default limit needs all of the 768 MiB. |
| **Lend what the statements have not drawn** | Chosen. Pages get up to 512 MiB more, and connections 128. |

The pages are given back before the draw returns. Connections are closed on another thread, because the thread that draws is inside SQLite's allocator. The budget's slack covers that moment. Memory is lent again after it has been free for 10 s, which is how long jemalloc keeps it.
Under the full load, a statement that held 450 MB took its host from 3,016 MiB to at most 3,208. It then fell to 2,797 and began to grow again. No answer was wrong.

## Reading ahead

A miss reads 16 pages while the cache has room that was never used. One cluster was restarted under the full load, on a busy machine, with this on one host of three.

| Seconds after the start | Turns sent to a worker: without, on two hosts | With | The workers' CPU in s: without | With |
|---|---|---|---|---|
| 14 | 2,288 and 2,065 | 1,446 | 2.7 and 2.2 | 4.1 |
| 42 | 17,733 and 17,245 | 6,800 | 7.3 and 8.1 | 8.2 |
| 84 | 41,009 and 40,439 | 15,484 | 16.0 and 16.4 | 13.9 |

So it costs a tenth of a core at first, and has paid for itself after about a minute. It does little just after the load's fill, whose commits have already filled the cache.

## The full load's peak

`bin/load full` with `peak:30`, one run each, one after another, on a busy machine and with no AOT cache. The search's steps are 9% apart.

| Build | Peak a second | Most resident MiB |
|---|---|---|
| 702dbc66 | 5,000 | 1,526 |
| e9428fde, before both changes | 10,594 | 2,629 |
| cd2a27fd, with both | 11,548 | 3,298 |
| 451bcca8 | 11,500 | 3,403 |

We expected far more than one step for 670 MiB. The likely reason is that page loads had become the smaller part: at 7,000 a second, SQL workers took 67 µs of a query's 428, and the fill's compactions 87.
On the usual load the larger pool [took about 3% off the loop](flat-overlay.md#what-each-change-gained).
The wide load ran once in the same way, at 4c841cf9. Its peak was 11,108, with at most 2,992 MiB. It held 15,680 for six seconds, and then failed four longer tries, down to 12,108, with a read's median under 45 ms. Those stalls were not traced.

**One run said the opposite.** The second and third builds ran side by side on a quiet machine, beside five other clusters that saturated its disk. Both were overloaded at 5,000 a second after their fills.
The second recovered and held 7,000. The third never did, and failed even at 4,200. We suspected reading ahead from a saturated disk, and faults on huge pages. [Both were wrong.](long-pauses.md#the-full-loads-collapse)

## What has headroom

During and after the fill, 18 of a host's 32 s of compaction merged level 0 into itself, which RocksDB does when a second thread is free. The debt lasts for minutes, with 20 to 29 files in level 0, and a page's load asks the filter of each.
One thread on a host of one core would end that waste, but would leave more files and slow large writes. It was not tried.
