# Turso's clients lose or misread data by faults of their own

- **Promise:** P1, E1
- **State:** open
- **Test:** the scripts in `e2e/known` that the table names, expected to fail
- **Cost:** none

**Found by** an independent test of clients, a tester of [the fix to pushes](sync-push-half-commits.md), and that fix's author. No fix was built for any of these. The last column is reasoning from the clients' source and the wire.

| Script | How it shows | Why the server does not mend it |
|---|---|---|
| `pull-breaks-replica` | A pull of `@tursodatabase/sync` 0.7 replays its unsent changes. If one fails, the client cannot open the file again. | A pull does not name its replica, so it cannot be refused to the one whose push failed. |
| `pull-overwrites-anothers-row` | The same replay overwrites a row with the same key. | The push then has an ordinary update, such as an app's save of a whole row. |
| `push-lands-in-another-column` | The client keeps changes by a column's position. | The push has an ordinary update of the wrong column. |
| `push-drops-rename` | A rename is never pushed. | Nothing is sent. |
| `sync-cannot-open` | Its engine lacks generated columns, FTS5 and `auto_vacuum`. | A replica gets the database's own pages. It fails with an error. |
| `replica-has-older-sqlite` | libSQL spells a real with fewer digits than the server's index has. | The same. Refusing such a database would also stop the replicas that never use that index. |
| `failed-script-leaves-transaction` | The client goes on in the transaction that its failed script left open. | SQLite does the same, and another app may mean to commit it. |
| `protobuf-cursor-doubles-rowid` | The client reads a `sint64` as a `uint64`. | Any other encoding would mislead the clients that follow the specification. |

**The first has become easier to meet.** In 0.4.0 it took a pull before the push. A push that came first dropped the row in conflict and committed the rest of its transaction, so nothing was left to replay.
Now that push is refused whole, and the app must leave the change out before it pulls. The only way found to spare the replica is to commit a part of its transaction, which is the bug that was fixed.
