# Scanning a database that is larger than the cache

**Problem.** A scan of 513 MB took 3.9 times as long as the `sqlite3` shell's, and the target is 2. The shell reads the same 125,000 pages from the kernel's cache in 0.22 s, which is the limit for one thread.

| Part of a scan's CPU | % |
|---|---|
| RocksDB: reading and checking blocks, and stepping | 21 |
| RocksDB: putting them in its cache, and evicting others | 12 |
| Seeking, because each interior page reset the read-ahead to one page | 10 |
| Copying a record out, and making a page of it | 10 |
| Putting the page in our cache, and copying it out again | 19 |
| SQLite and the calls into Java | 11 |

So a third went to caches that the scan could never hit, and that lost other tenants' pages for it. The rest is fetching, which does not depend on what SQLite does next.

| Option | Verdict |
|---|---|
| Pages in files of their own, or in RocksDB's blob files | Reasoned only. It is a second format for one kind of query. |
| Pass both caches by, on one thread | Built, but not timed alone. By the profile it gives 2.5 times the shell. |
| That, and fetch the next runs on any background thread | Reasoned only. A scan would take three cores while `CpuQueue` counted one. |
| That, but only on cores that no long request has or wants | Chosen. A node of one or two cores has none, and the scan then fetches for itself. |

| Spare cores | Seconds | The shell | Machine |
|---|---|---|---|
| Before | 1.24 to 1.31 | 0.38 | Shared; the last three of eight scans |
| Up to four | 0.37 to 0.43 | 0.28 | The same, a few minutes later |
| One | 0.51 to 0.65 | 0.22 | Idle, three runs |

The first version kept two cores back, which left a node of four with one to spare. It now keeps one. That was expected to meet the target, and did not: in a [later run](comparison.md) the scan
still took 2.5 times as long as the shell. The cause is not known.

A run is read at the scan's own version, and only if that is stored. Reading ahead at the newest stored version, as the cached path does, could have fetched a page that a commit
in flight had changed, and handed it over after that commit had left memory.
