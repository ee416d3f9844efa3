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
| `protobuf-cursor-doubles-rowid` | The client reads a `sint64` as a `uint64`. | Any other encoding would mislead the clients that follow the specification. |

Several rows of this table were wrong: the server could mend [what a pull replays, keys and renames](../guards-in-replicas.md), [a pull that broke its replica](sync-pull-breaks-replica.md) and [writes after a failed script](writes-after-failed-script.md).
