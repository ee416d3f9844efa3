# A Kysely migration that rebuilt a table deleted its children

- **Promise:** P1
- **State:** partly fixed
- **Test:** `MisledClientsTest.aRebuildWhosePragmaWasOnAnotherStreamTakesNoChildWithIt`, `e2e/src/orms/kysely.ts`; for what is left, `aRebuildKeepsItsChildrenThoughAnotherClientTurnsKeysOnMeanwhile`, expected to fail
- **Cost:** such a migration fails at its `DROP`, and leaves its copy behind

**Found by** an independent tester of clients. The migration succeeded, and none of three `ON DELETE CASCADE` children was left. Release 0.4.0 does the same.

**Cause.** The client sends `PRAGMA foreign_keys = OFF` and `DROP TABLE` on different streams, and each stream starts with them on.

| Option | Verdict |
|---|---|
| Let later streams inherit the setting | On paper: nothing tells the migration's streams from the app's. |
| Refuse a `PRAGMA` whose stream then closes | On paper: it breaks every program that sends one harmlessly, as before emptying all tables. |
| Refuse each `DROP` that cascades | On paper: it breaks dropping all tables one by one. |
| Refuse it if the table was copied since such a `PRAGMA` | Chosen, as `StrandedPragma`. |

The first guard refused too much, as its tester showed. A job's own `PRAGMA` armed it, and a subquery or a view counted as a copy. We then let any write or transaction with foreign keys off disarm it, and counted only a statement's own `SELECT` as a copy.

That went too far, as the next tester showed. Children were deleted again if the `PRAGMA` shared its request with a `DELETE` or an empty transaction, or if the copy went through a view. A source after a comma had always been missed. Now only an insert or a change of the schema disarms the guard, as at first, and jobs do not touch it. A new view's sources count as copied once the view is. The price is that after `PRAGMA foreign_keys = OFF; UPDATE …`, any `INSERT … SELECT` from a parent blocks its `DROP` until a client turns the keys on. Two rows of `StrandedPragmaTest` had allowed that `DROP`, and were replaced, since the guard cannot tell it from these rebuilds.

**Left.** The leader keeps that note in memory. A sleep, a change of leader, or another client's `PRAGMA foreign_keys = ON` in the middle of the migration takes it away. So does an insert or a change of the schema with foreign keys off, even in the `PRAGMA`'s own request: otherwise every dump would leave the guard armed.
A copy through a view that is older than the `PRAGMA` is missed. `StrandedPragmaTest` has both, expected to fail. A migration's own `DELETE` or `REPLACE` still cascades, since it looks like any other client's.
