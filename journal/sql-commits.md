# Knowing what SQLite committed

**Problem.** Each committed write must be counted exactly once, with its rows, and a write over the storage limit must be refused
with nothing changed. There is no SQL parser of our own to ask. These options were reasoned from SQLite's source, not measured.

| Signal of a commit | Verdict |
|---|---|
| `xSync` | Also called by a rollback, and not called for an `UPDATE` to the same values, which dirties no page. |
| The commit hook | Comes before the pages are written, so it cannot tell whether the pages in use have risen. |
| `SQLITE_FCNTL_COMMIT_PHASETWO` | Chosen. It comes once for each commit, after the last write and truncation, and an error there still rolls back. |

SQLite counts a statement's rows only after its autocommit, so the VFS seals the pages there and hands them over when the step returns.

Whether a statement adds rows comes from the pre-update hook. The authorizer cannot tell an upsert that inserts from one that updates,
and the update hook is silent for `WITHOUT ROWID` tables.

## Traps

- **A progress check can follow the commit.** SQLite makes one more on its way out, and would report a committed write as interrupted.
  The checks stop once the commit is approved.
- **Resetting a busy statement zeroes `changes()`,** and resetting `INSERT … RETURNING` half-way commits it. So a waiting statement
  is stepped again without a reset, and one whose answer is too large is interrupted.
- **A pooled connection compiles against its old schema,** and SQLite does not recheck after errors such as a wrong number of values.
  The first fix checked the schema before each compile. The differential test then showed a cached statement taking the write lock
  before it found its table gone.
- **A commit that is dropped or refused leaves its change counter in SQLite,** and the next real commit reuses the number, so SQLite
  trusts a stale cache. The belief that reading page 1 again always mends this was wrong: an empty database has no page 1.
  The fleet simulator found it, as "file is not a database" after a refused first write.

## Trigger rows under FAIL

`total_changes()` counts a trigger's rows whether the statement that then fails is undone (`ABORT`) or kept (`FAIL`), and no call says which.

| Option | Verdict |
|---|---|
| Compare pages before and after | On paper: it costs every statement, and misses an `UPDATE` to the same values. |
| Read the statement's program, where the instruction with the error's message names the rule | Built (commit 5b2fabd). It counted nothing when two rules shared a message, and had a case for each way in which SQLite words one. |
| Take the failing instruction from `sqlite3_log` | On paper: it gives an address, but not which trigger's. |
| Have a virtual table join the transaction, because SQLite calls its `xRollbackTo` when it undoes a statement | Chosen. |

Joining takes a write, which sets `changes()`, so the table is given as many rows as that already said. A transaction of one `UPDATE` took
17.8 and 19.2 µs in `SessionBenchmark`, against 12.5 and 14.6 before, at a load average of 59. Statements in autocommit pay nothing, nor do those with no trigger that writes.

It also closed a hole that we had not seen: a trigger's `INSERT OR FAIL` that stops half-way keeps rows that SQLite never counts, and the commit skipped the storage limit.
