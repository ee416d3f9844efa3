# The cost of a write, and of a database's life

**Problem.** At the customer's rate, three hosts of one core each serve 5,000 queries and 60 lifecycles a second. A query then cost about 500 µs and
allocated 35 KB, and each host stopped for a young collection of 25 ms every 5 s. Writes and lifecycles were the suspects.

Every figure here is from a busy, shared machine, with a load average of 10 to 90. Its times are two or three times those of a quiet one, and its p99s
say nothing. The counts and a thread's share of the CPU are firm. Settings were compared inside one warm cluster, switched in turn.

## Where it went

By async-profiler, on the usual load, before any change:

| Part | Share of CPU | Share of allocation |
|---|---|---|
| Syncs | 4% by samples, and 7% by the scheduler's count | |
| Applying the ledger's reports | 4% | 15% |
| Applying commits, creates and deletes | 4% | 9% |
| Checkpoints, on the loop and on their thread | 4% | 8% |
| Flushes, compactions and the collector | 3% | |
| Growing SQLite's journal | | 20% |
| Copying the changed pages | | 8% |

The wrong guess was that the commits themselves were dear. Building one is about 1% of a write's CPU. Counting the usage cost as much as applying the data,
since each replica read, parsed and wrote three records for every total that was reported, and every read changes a total.

## What each change gained

| Change | Its own gain |
|---|---|
| A thread's next journal takes the memory of its last, and page 1 is copied once. | Those were 48% of a write's allocation, and 21% of the usual load's. |
| The ledger keeps totals, balances and hours in memory until a checkpoint, and remembers the end of each audit ring. | Applying its reports fell from 3.9% of the CPU to 0.6%. With the row above, a query allocates 25.7 KB in place of 34.6. |
| A deleted database's reads are logged in the delete's own round. They used to follow it in a round of their own. | Three syncs a life, by count. |
| The follower that no commit waits for shares its next sync (below). | 0.305 syncs a query in place of 0.352. That is 3 µs of the sync threads, and nothing showed in the total. |
| Checkpoints come after 3 MiB of changes, in place of 1. | The checkpoint thread takes 7.9 µs a query in place of 13.6, in each of two pairs. |
| RocksDB inserts a shard's keys by hint, since a checkpoint's are sorted. | It was not measured alone. The thread took 16 µs before it and 12 to 14 after. |

| Together, with the other work of the same days | Before | After |
|---|---|---|
| A write on three replicas, at 4,000 a second, with the metrics being read each second | 114 KB | 50 KB |
| A query of the usual load | 34.6 KB | 17 KB |
| Syncs in a life, at 20 a second, with the catalog's replicas on the hosts | 25.3 | 19.8 |

Of those 19.8 syncs, 12 belong to the life's four commits and 6 to its two entries of the catalog. `WriteCostTest` holds the 12, a write's 3, and the allocation of both.

## The third replica's sync

A commit needs two disks, and at this rate most rounds carry one write. So a third of Raft's syncs could be shared.

| Option | Verdict |
|---|---|
| Send the third replica its entries late, with the heartbeat | Reasoned about. It saves messages too, but acknowledged writes would be on only two machines for up to 100 ms, and the leader's successor would often have the shorter log. |
| Send them at once, and let that follower wait 4 ms for another sync | Chosen. It has the entries in memory at once, so elections are as before. |
| The same, with 10 ms | 0.310 syncs a query, so no better. |
| Rounds 4 ms apart, in place of 2 | 0.296 syncs, and about 2% of the CPU. Not kept: a create's first answer passes three rounds. |

We expected a quarter fewer syncs and got 13%. The likely cause is that a sync took about 1 ms there, so many were shared already.
If the nearest follower's disk stalls, one write waits up to 4 ms more. From then on that follower is behind the commit, and both are asked to hurry.

## Checkpoints

RocksDB took 9,700 records a second from each host, of which we estimate that a quarter were pages. The rest were the records of databases and accounts that had been
*read*, stored again by each second's checkpoint. Larger checkpoints were expected to lengthen the collector's pauses, which is why they had been small.
They did not: 30 pauses at each size averaged 25 ms, with 4.2 MB of survivors at 1 MiB and 5.0 MB at 3.

Storing those records only once for each flush was reasoned about. But RocksDB also flushes by itself, and tables that are ahead of their checkpoint cannot be repaired.

## What survives a collection

A heap dump just after a young collection, read together with the list of survivor regions, shows which old object holds each survivor.

| Of 147,000 objects | Share |
|---|---|
| Pooled SQLite connections and their statements | About 65%. The pool now [reuses them](reusing-connections.md). |
| Those that were gone by the time of the dump, probably the overlay | 18% |
| The edge's tokens | 7% |
| The ledger's totals, and databases' versions | 4% |

The receipts' blocks had been blamed, by their bytes. They are 0.8 MB in 100 objects, and a pause follows the objects and the old cards that point to them. So they were left alone.

## The roofline, and what is left

A sync costs 110 to 130 µs here, nearly all of it in the kernel, so a lone write cannot cost less than two of them. At 4,000 writes a second, a write cost 514 µs.
Its 0.6 syncs took 66, and checkpoints, flushes and compactions 50, most of that inside RocksDB. Applying took about 25, and most of the rest was SQL, HTTP and messages.
So storage can gain much only from fewer syncs, which lengthens the wait, or from fewer records than one for each changed page, which is a new format.

A life's profile is flat. SQL takes 20%, HTTP, JSON, tokens and the audit list 17%, messages 15%, applying and storing 12%, syncs 9% and the catalog 4%.
These ideas were not built, and none is worth more than 2%, but for the first:

- A life opens a connection, and reads and loads its schema again after the migration: about 5%.
- An overlay without objects would shorten pauses a little.
- A failed future wraps its `Failure` in an exception with a stack trace: 0.8% of a life, for its query after the delete.
- That query also asks RocksDB, on the loop, whether the database has moved: 0.7%.
- This machine's file system has no journal, so each sync also writes the inode. That is about a seventh of a sync, and no open flag avoids it.
