# A migration that turned foreign keys off inside its transaction deleted child rows

- **Promise:** P1
- **State:** fixed
- **Test:** `MisledClientsTest.aDropTakesNoChildWithItAfterAPragmaThatWasIgnored`
- **Cost:** such a migration fails

**Found by** an independent test of clients. drizzle-kit's rebuild of a table succeeded through `migrate()` of `@tursodatabase/serverless/compat`, and none of its three children was left.

**Cause.** That client sends a migration as one batch, so its `PRAGMA foreign_keys=OFF` comes inside a transaction, where SQLite ignores it. Flotilla's foreign keys start on.

**Fix.** `IgnoredPragma` rolls such a transaction back once a `DROP TABLE` has changed another table's rows.

**What no server can see.** A migration of that client that leaves the `PRAGMA` out is an ordinary batch, and cascades as one.

The first guard ended at a later `foreign_keys=ON`. An independent tester showed that `drizzle-kit` writes one between two rebuilds, so the second still deleted rows. The guard now lasts for the transaction (`MisledClientsTest.norAfterASecondOneThatTurnsThemOnAgain`).

Another tester found that the guard refused a batch that drops all tables, which 0.4.0 runs. It now notes each table that the `DROP` could reach, through cascades and triggers too.
It rolls back at the first statement that could read or commit one that is still there (`aParentMayBeDroppedAlongWithItsChildren`, `butNotIfTheActionGoesOnToATableThatStays`).
