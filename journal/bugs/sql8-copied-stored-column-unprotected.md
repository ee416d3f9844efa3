# A migration's copy of an older stored column was not protected, or took the old table's trigger

- **Promise:** D4, O19
- **State:** fixed
- **Test:** `IndexUpgradeTest.aMigrationsCopyOfAnOlderStoredColumnIsProtectedAndSoIsItsSource`, `StoredColumnsTest.aSearchFindsAnOlderStoredValueThatWasCopiedFromATableWithNoTrigger`, `StoredColumnCheckTest.aTemporaryTableIsChecked`
- **Cost:** none

**Found by** an independent test of [that fix](sql6-stored-column-indexed-later.md). After `INSERT INTO items2 SELECT * FROM items`, an `UPDATE` left a row missing from its index. So did one of a renamed table.

**Cause.** Between tables that are alike, SQLite copies stored values as they are, and `CREATE INDEX` had seen an empty table.
And our trigger keeps its name at a rename, so protecting the new table of that name dropped it.

**Fix.** Only a table's own trigger is replaced, and the new one takes a free name. `CREATE INDEX` on a stored column also adds the trigger if a table of the same layout has it.

That missed a target that had its index before the source had its trigger, and one with only a `CHECK`. Now all tables that are alike are protected at the upgrade, at an upload, and after `CREATE TABLE`, `CREATE INDEX` and `ALTER TABLE ... ADD`.
SQLite copies only if the source has the target's indexes and `CHECK`s, so a stale source has our trigger. The three tests in `StoredColumnsTest` fail without this.

**Open.** A target's full-text index or foreign key asks nothing of the source, which may then have no trigger. Nor is a temporary table protected, or one that becomes alike by `DROP COLUMN`.

**Set aside.** Switching SQLite's copying off. Where it does not apply, the statement fails with "table has 2 columns but 3 values were supplied", as a try with a `UNIQUE` column showed. So such migrations would fail in every new database too.

The tester saw the script fail. The first test fails without the fix.

**In 0.4.0.** What was open is closed by [the check at the write](../stored-columns.md), to which it does not matter how a value got into its table.
