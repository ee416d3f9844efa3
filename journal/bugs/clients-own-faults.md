# Turso's clients lose or misread data by faults of their own

- **Promise:** P1, E1
- **State:** open
- **Test:** the scripts in `e2e/known` that the table names, expected to fail
- **Cost:** none

**Found by** an independent test of clients, a tester of [the fix to pushes](sync-push-half-commits.md), and that fix's author. No fix was built for any of these. The last column is reasoning from the clients' source and the wire.

| Script | How it shows | Why the server does not mend it |
|---|---|---|
| `sync-cannot-open` | Its engine lacks generated columns, FTS5 and `auto_vacuum`. | A replica gets the database's own pages. It fails with an error. |
| `replica-has-older-sqlite` | libSQL spells a real with fewer digits than the server's index has. | The same. Refusing such a database would also stop the replicas that never use that index. |
| `push-leaves-changes-out` | The rows of a `CREATE TABLE … AS` and `user_version` never arrive. | The first is sent as a plain `CREATE TABLE`, byte for byte. For the second no change is sent. |

**Runs that bear this out.**

| Case | Run | Result |
|---|---|---|
| `CREATE TABLE c AS SELECT x FROM notes` | Beside `CREATE TABLE c (x)` | Both pushed `CREATE TABLE IF NOT EXISTS c (x);` with the mark 1. No trigger fires for either. |
| `PRAGMA user_version = 4` | Beside no statement | The push had no change and no mark. |
| `auto_vacuum` | A build that cleared its fields in the pulled header | The replica synced, but its `integrity_check` reported a page that is never used. |
| A stored generated column | A build that pulled it as a plain one | The replica read 2 where the server had 6, and its inserts were refused. |
| FTS5 | A build that hid virtual tables | Plain tables could be read, but one with a trigger that fills the index took no insert. |
| libSQL's older SQLite | Both files made by stock SQLite 3.53.4, and opened by libSQL's 3.45.1 with no server | The same missed row and the same error |

The three builds each traded a clear error at the first open for a wrong or a late one, and were not kept.

Several rows of this table were wrong: the server could mend [what a pull replays, keys and renames](../guards-in-replicas.md), [a pull that broke its replica](sync-pull-breaks-replica.md) and [writes after a failed script](writes-after-failed-script.md).

Two more rows were wrong: [the doubled rowid](cursor-doubles-rowid.md) and [the infinity](libsql-returns-infinity.md).

**In 0.6.0.** What a push leaves out is part of [the merge that an owner accepts](../accepting-pushes.md). `auto_vacuum` and virtual columns open with the client's `experimental` flags. A stored column, a vector index and libSQL's older SQLite are stated limits.
