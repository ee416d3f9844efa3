# Turso's clients lose or misread data by faults of their own

- **Promise:** P1, E1
- **State:** open
- **Test:** the scripts in `e2e/known` that the table names, expected to fail
- **Cost:** none

**Found by** an independent test of clients, a tester of [the fix to pushes](sync-push-half-commits.md), and that fix's author. No fix was built for any of these. The last column is reasoning from the clients' source and the wire.

| Script | How it shows | Why the server does not mend it |
|---|---|---|
| `pull-overwrites-anothers-row` | The same replay overwrites a row with the same key. | The push then has an ordinary update, such as an app's save of a whole row. |
| `push-lands-in-another-column` | The client keeps changes by a column's position. | The push has an ordinary update of the wrong column. |
| `push-drops-rename` | A rename is never pushed. | Nothing is sent. |
| `sync-cannot-open` | Its engine lacks generated columns, FTS5 and `auto_vacuum`. | A replica gets the database's own pages. It fails with an error. |
| `replica-has-older-sqlite` | libSQL spells a real with fewer digits than the server's index has. | The same. Refusing such a database would also stop the replicas that never use that index. |
| `failed-script-leaves-transaction` | The client goes on in the transaction that its failed script left open. | SQLite does the same, and another app may mean to commit it. |
| `protobuf-cursor-doubles-rowid` | The client reads a `sint64` as a `uint64`. | Any other encoding would mislead the clients that follow the specification. |

One row of this table was wrong: [a pull that broke its replica](sync-pull-breaks-replica.md) could be mended by the server.
