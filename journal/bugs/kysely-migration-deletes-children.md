# A Kysely migration that rebuilt a table deleted its children

- **Promise:** P1
- **State:** fixed for `DROP TABLE`; a `DELETE` or a `REPLACE` still cascades, as in SQLite
- **Test:** `DroppedParentsTest`, `e2e/src/orms/kysely.ts`; for what is left, `DroppedParentsTest.aDeleteKeepsTheChildrenAfterAPragmaOnAnotherStream` and `e2e/known/libsql-script-loses-setting.mjs`, expected to fail
- **Cost:** such a migration fails at its `DROP`, and leaves its copy behind. A program that drops a parent before its children, each in a request of its own, must change that order.

**Found by** an independent tester of clients. The migration succeeded, and none of three `ON DELETE CASCADE` children was left. Release 0.4.0 does the same.

**Cause.** The client sends `PRAGMA foreign_keys = OFF` and `DROP TABLE` on different streams, and each stream starts with them on.

| Option | Verdict |
|---|---|
| Let later streams inherit the setting | On paper: nothing tells the migration's streams from the app's. |
| Refuse a `PRAGMA` whose stream then closes | On paper: it breaks every program that sends one harmlessly, as before emptying all tables. |
| Refuse each `DROP` that cascades | Chosen in the end, though it breaks dropping parents first, one request at a time. |
| Refuse it if the table was copied since such a `PRAGMA` | Built as `StrandedPragma`, and deleted after three tries. |
| Drop the table with no actions | On paper: the migration would succeed, but a script that makes the parent anew would silently keep rows that SQLite deletes. |

The first guard refused too much, as its tester showed. A job's own `PRAGMA` armed it, and a subquery or a view counted as a copy. We then let any write or transaction with foreign keys off disarm it, and counted only a statement's own `SELECT` as a copy.

That went too far, as the next tester showed. Children were deleted again if the `PRAGMA` shared its request with a `DELETE` or an empty transaction, or if the copy went through a view. A source after a comma had always been missed. In the third try only an insert or a change of the schema disarms the guard, as at first, and jobs do not touch it. A new view's sources count as copied once the view is. The price is that after `PRAGMA foreign_keys = OFF; UPDATE …`, any `INSERT … SELECT` from a parent blocks its `DROP` until a client turns the keys on. Two rows of `StrandedPragmaTest` had allowed that `DROP`, and were replaced, since the guard cannot tell it from these rebuilds.

Holes remained. The note was in the leader's memory, so a sleep, a change of leader or another client's `PRAGMA` took it away. A copy through an older view, or through the app, was missed.

**Fix.** `DroppedParents` asks nothing about the past. SQLite's hook tells which tables a `DROP` has really changed, and it does not commit unless the same transaction, script or batch drops those too.
It replaces `StrandedPragma`, `IgnoredPragma`, `Rebuilds` and `NamedTables`. The check runs at the commit, under the write lock, so no child can arrive in between.
Fourteen cases of `DroppedParentsTest` failed before, two of them only by the message. `StrandedPragmaTest` went with its class, and its cases that demanded a cascade are now refusals.

**Left.** A migration's own `DELETE` or `REPLACE` still cascades. Its request is byte for byte that of another client of the app, whose `DELETE` must cascade, so no server can answer both rightly.
SQLite does the same with two connections. The only refusal possible is that of the `PRAGMA` itself, in the table's second row.
