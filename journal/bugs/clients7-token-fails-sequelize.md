# The token with foreign keys off did not work with Sequelize

- **Promise:** that token works with every tool
- **State:** fixed
- **Test:** `ForeignKeysOffTest.itsDropRunsNoActionEvenThen` and `norDoesOneThatHasWaitedForTheLock`
- **Cost:** such a `DROP` is compiled twice

**Found by** a tester of clients. `removeColumn()` on a parent was refused, and the error advised the token that was in use.

**Cause.** Sequelize sends `PRAGMA FOREIGN_KEYS=ON` as it connects, and `drizzle-kit` writes one between two rebuilds.

**Fix.** Under that token, `Runner` turns the keys off for the length of a `DROP`. It uses `sqlite3_db_config`, which works in a transaction too. Ignoring the `PRAGMA` altogether would take away a cascade that a migration has asked for.
