# An UPDATE corrupted an index that was made later on an older SQLite's stored column

- **Promise:** D4, D1, O19
- **State:** partly fixed
- **Test:** `IndexUpgradeTest.anOlderStoredColumnCanBeIndexedLater`, `noTriggerOfTheAppsLetsAHarmfulUpdatePass`, `ConversionTest.uploadComputesAStoredColumnAgainThatHasNoIndexYet`; for what is left, `session.KnownBugsTest.anOlderStoredColumnThatATriggerNamesCanBeIndexedLater`, expected to fail
- **Cost:** the upgrade and the upload scan each table with a stored column, and an upload that has one is copied once more; not measured

**Found by** an independent test of [that fix](streams-stored-column-upgrade.md).

**How it showed.** After the upgrade, `CREATE INDEX` on the column and an `UPDATE` of another column left the row missing from the index.
So did an `AFTER UPDATE` trigger of the app's with `RAISE(IGNORE)`, in a table that our trigger protected.

**Cause.** Only tables that had a computed index were brought up to date. And SQLite runs the newest trigger first, so the app's could skip ours.

**Fix.** The other tables are computed again too, if a value is stale, as part of [the step that may fail](sql6-fts-respell-fails-database.md) without keeping the database shut.
Our trigger now runs before the update. There SQLite computes the new row from only the columns that some trigger names, so it names every input.
Tried on real nodes with 14 shapes of table, with and without an index, by upgrade from 0.1.0 and by upload.

**Left.** A table with no computed index keeps its old values if a foreign key, trigger or virtual table names the column, a new value breaks a constraint, or the step reaches a limit. A later index is then at risk.
Computing those again [orphaned rows](sql2-stored-column-orphans.md). Our trigger would protect them, but would refuse the updates of apps that work and may never make the index, so it was not added.
The right place is `CREATE INDEX` itself; that was not tried, for lack of time.
