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
| `libsql-returns-infinity` | The client cannot parse an infinity, and throws after the write has committed. | JSON has no other spelling that it takes as a real. A refusal before the commit would need the host to know the client, and was not tried. |
| `push-leaves-changes-out` | The rows of a `CREATE TABLE … AS` and `user_version` never arrive. | The first is sent as a plain `CREATE TABLE`, byte for byte. For the second no change is sent. |
| `protobuf-cursor-doubles-rowid` | The client reads a `sint64` as a `uint64`. | Any other encoding would mislead the clients that follow the specification. |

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

**The doubled rowid has no fix at the server.** The specification's `StepEndEntry` has a `sint64`, in which the number 2 means the rowid 1. That client reads it as 2, and the two readings agree only for 0.
Its requests follow the specification, so the protocol gives no way to tell it from a client that reads rightly. To leave the field out would take the rowid from those too.
