# A migration's copy of an older stored column was not protected, or took the old table's trigger

- **Promise:** D4, O19
- **State:** partly fixed
- **Test:** `IndexUpgradeTest.aMigrationsCopyOfAnOlderStoredColumnIsProtectedAndSoIsItsSource`, `theTriggerRefusesNoRowThatIsUpToDate`; for what is left, `session.KnownBugsTest.aCopyOfAnOlderStoredColumnStaysInAnIndexThatIsOlderThanItsSources`, expected to fail
- **Cost:** a table with the layout of a protected one gets the trigger with its index, even if it never gets an old value

**Found by** an independent test of [that fix](sql6-stored-column-indexed-later.md). After `INSERT INTO items2 SELECT * FROM items`, an `UPDATE` left a row missing from its index. So did one of a renamed table.

**Cause.** Between tables that are alike, SQLite copies stored values as they are, and `CREATE INDEX` had seen an empty table.
And our trigger keeps its name at a rename, so protecting the new table of that name dropped it.

**Fix.** Only a table's own trigger is replaced, and the new one takes a free name. `CREATE INDEX` on a stored column also adds the trigger if a table of the same layout has it.

**Open.** That try covers a migration's order. It misses a target that had its index before the source had its trigger, and one with only a `CHECK` on the column.
Covering those means looking at every `INSERT ... SELECT *`, which was not tried for lack of time.
The trigger also stays after `DROP INDEX`, and has to be dropped before a column that it names.

The tester saw the script fail. The first test fails without the fix.
