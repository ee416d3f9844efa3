# Transactions larger than memory

## The problem

On a 700 MB database, `UPDATE t SET n = n + 1`, `DROP COLUMN` and `VACUUM` failed at the limit of 256 MiB on a transaction. The limit stood for
three copies in memory: the changed pages, SQLite's journal of the old ones, and the commit's log entries. The pool for the first
was shared, so two large transactions could also fail another account's.

## What was built

All three go to scratch files, as does `VACUUM`'s copy. A transaction that finds the pool of memory taken spills early and does not fail.
The disk is shared by the rule of the other pools: an account may hold twice what it leaves free.

| Choice | Why |
|---|---|
| Pages lie in a sparse file, at their offsets in the database | The index is one bit a page, and a page that is written again takes no more room. |
| Log entries are encoded by the worker, into a second file | The loop only forwards them. Encoding needs the old pages, which may miss the cache. |
| The pages' file stays until the commit is stored | The request's later statements read it. A reader that finds it closed goes to the store. |
| Every connection gets its journals from the VFS | A journal costs upcalls on every write. Small databases were once spared them, but SQLite cannot change the mode once a transaction has written: see [the bug](bugs/large-statement-within-limits.md). |
| The leader looks at its replicas' disks between parts | One commit can now be larger than a disk's reserve. |

## Measured

`LARGE_MEGABYTES=700 node --test build/large-transactions.test.js`: 700,000 rows of 1,000 random bytes, on three sites on one machine, with a neighbour
writing all the time. The machine's 32 cores had a load of 60 and of 120 from other work, so these times are only upper bounds.

| Statement | Load 60 | Load 120 |
|---|---|---|
| `UPDATE t SET n = n + 1` | 18 s | 25 s |
| `ALTER TABLE t DROP COLUMN junk` | 23 s | 26 s |
| `VACUUM` | 28 s | 35 s |

With 0.3 to 1.1 GB in scratch files, the leader's live heap was 22 to 49 MB (four samples, each after a full collection). Its resident memory had reached 3.0 GB, and its
followers' 1.8 GB. A leader that was killed while it sent such a commit left every row as it was.

## What is left

- Time is now the limit. With the default `request_millis`, rewriting all 490 MB of padding got 504 at load 60, so the large run raises it. Giving a request more time
  as it changes more pages needs the edge's deadline, and the network's, to move too.

## Unread answers

An edge refused requests over 64 KiB once half of its bytes were held, whoever held them and for whatever. With one account's answers of 8 MB unread, another's
write of 200 KB got 429. Answers no longer count towards that half, and an account's may take two thirds of the whole. All 40 writes, and 40 large reads, then succeeded
beside 60 unread answers. Requests that are half sent are still not counted by account: their senders are disconnected after 2 s, once somebody has been refused.
