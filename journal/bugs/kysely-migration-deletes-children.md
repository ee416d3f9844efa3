# A Kysely migration that rebuilt a table deleted its children

- **Promise:** P1
- **State:** fixed
- **Test:** `DroppedParentsTest`, `ForeignKeysOffTest`, `e2e/src/orms/foreign-keys.ts`
- **Cost:** a lone `PRAGMA foreign_keys = OFF` is refused, and so is a teardown that drops a parent first in autocommit. Such programs need a token with the keys off.

**Found by** an independent tester of clients. The migration succeeded, and none of three `ON DELETE CASCADE` children was left. Release 0.4.0 does the same.

**Cause.** The client sends `PRAGMA foreign_keys = OFF` and `DROP TABLE` on different streams, and each stream starts with them on.

| Option | Verdict |
|---|---|
| Let later streams inherit the setting | On paper: nothing tells the migration's streams from the app's. |
| Refuse a `PRAGMA` whose stream then closes | On paper: it breaks every program that sends one harmlessly, as before emptying all tables. |
| Refuse each `DROP` that cascades | Built, and taken out: it breaks teardowns. |
| Refuse it if the database holds a copy of the table | Chosen, as `TableCopies`. |
| Refuse it if the table was copied since such a `PRAGMA` | Built as `StrandedPragma`, and deleted after three tries. |
| Drop the table with no actions | On paper: the migration would succeed, but a script that makes the parent anew would silently keep rows that SQLite deletes. |

The first guard refused too much, as its tester showed. A job's own `PRAGMA` armed it, and a subquery or a view counted as a copy. We then let any write or transaction with foreign keys off disarm it, and counted only a statement's own `SELECT` as a copy.

That went too far, as the next tester showed. Children were deleted again if the `PRAGMA` shared its request with a `DELETE` or an empty transaction, or if the copy went through a view. A source after a comma had always been missed. In the third try only an insert or a change of the schema disarms the guard, as at first, and jobs do not touch it. A new view's sources count as copied once the view is. The price is that after `PRAGMA foreign_keys = OFF; UPDATE …`, any `INSERT … SELECT` from a parent blocks its `DROP` until a client turns the keys on. Two rows of `StrandedPragmaTest` had allowed that `DROP`, and were replaced, since the guard cannot tell it from these rebuilds.

Holes remained. The note was in the leader's memory, so a sleep, a change of leader or another client's `PRAGMA` took it away. A copy through an older view, or through the app, was missed.

**A rule with no guess failed.** No `DROP` could change a table unless the same transaction, script or batch dropped that too. A tester broke it both ways within the hour.
The down migrations of Kysely and Knex, and `flotilla shell`, drop a parent first and were refused, and two tables that refer to each other had no order that worked. And a script's later `DROP` might never run, so a cascade committed on the strength of its text lost rows.
A teardown's `DROP TABLE users` and a rebuild's are the same request. Only what the database holds can tell them apart.

**Fix.** `TableCopies` looks for the copy in the data, so a sleep, a failover, another client's `PRAGMA` and the way of copying no longer matter. SQLite's hook tells which tables the `DROP` has really changed, and the check runs at the commit.
Any other `DROP` is as in SQLite. This replaces `StrandedPragma`, `IgnoredPragma`, `Rebuilds` and `NamedTables`. `DroppedParentsTest` has the cases that broke each earlier guard.

**That guess was wrong both ways.** A reviewer saw that it missed a copy whose columns all had new names, which the note in memory had caught. A tester lost children through an exact copy that gained a key to its own table,
and had a teardown refused because `tags (id, name)` passed for a copy of `users`.

**The only design with no guess was built, and taken out.** It refuses a `PRAGMA foreign_keys = OFF` whose stream closes in the same request. We ran real clients against real nodes, over HTTP and WebSocket, with the same results on both:

| After the `PRAGMA`, on other streams | `TableCopies` alone | Refusing the `PRAGMA` | Now |
|---|---|---|---|
| Kysely rebuilds with new names, with new values too, or through the app | Child lost | Refused | Refused |
| Kysely deletes or replaces the parent, and puts it back | Child lost | Refused | Child lost |
| Kysely adds a column | Runs | **Refused** | Runs |
| Kysely drops all tables, parent first | Runs | **Refused** | Runs |
| `reset()` of `drizzle-seed` | Runs | **Refused** | Runs |

The last is a library's own code, which its user cannot mend. Refusing only where children exist would not help, since all three have them.

**Second fix.** `LostPragma` brings the note back beside `TableCopies`, with no search for a copy. A rebuild has to store rows between its `PRAGMA` and its `DROP`, and a teardown stores none, so any insert or update counts.
A new `PRAGMA` starts afresh, or a reset script that never turns the keys on would fail at its second run. It does not undo a refusal.

With that in place, `TableCopies` asks more of a table of another width: a narrow one must match in full, and a wider one in more than an id. It also takes a table that has each row's values under other names, or a child that has whole rows.
The new cases of `DroppedParentsTest` failed before.

**That refused too much,** as its tester showed. A script that had used its `PRAGMA` for a `DELETE`, or had failed after its `BEGIN`, left the note behind, and so did a read-only token.
Now any write or `BEGIN` with the keys off clears it, and only tokens with full access touch it. We kept one refusal: Kysely's `Migrator` fills its lock table at its first run, so a teardown in that run is refused after a lost `PRAGMA`.

**What that left.** The note is in the leader's memory, and another writer can clear it. A `PRAGMA` that comes in a transaction, or with other writes, leaves none. A copy that differs much is missed then, or if it is older than the `PRAGMA`. An unrelated table with the same columns and ids is still taken for a copy, and the error gives the way out.

A migration's own `DELETE` or `REPLACE` still cascades. `PRAGMA foreign_keys = OFF` and then `DELETE FROM parent` is also how `reset()` begins, so a server that refuses the one breaks the other.
To run it with the keys off would leave orphans for another client of the app, whose `DELETE` is the same request and must cascade. SQLite does the same with two connections.

**Third fix.** Both guesses are deleted. [Three refusals and a token](../foreign-keys-off.md) replace them.
