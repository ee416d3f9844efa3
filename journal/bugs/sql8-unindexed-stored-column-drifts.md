# With no computed index, an UPDATE of another column broke a CHECK, a foreign key or a full-text index

- **Promise:** D4, O19
- **State:** fixed
- **Test:** `IndexUpgradeTest.withNoIndexOnlyAnUpdateThatWouldBreakSomethingIsRefused`, `aDatabaseWithNoIndexOpensHoweverLittleTimeThereIsForItsStoredColumns`, `aDatabaseWithNoIndexOpensEvenIfItsTriggerCannotBeCommitted`, `ConversionTest.olderStoredValuesComeBackFromADumpAndAreProtected`
- **Cost:** one commit at the upgrade of a database with a stored column, and a scan of each column that something rests on; not measured. Some updates of stale rows are [refused](streams-stored-column-upgrade.md) until the owner follows the error

**Found by** an independent test of the upgrade's fixes. `UPDATE ... SET note = 'x'` succeeded, and left a failed `CHECK`, an orphan and a corrupt full-text index.

**Cause.** Any `UPDATE` computes stored columns again, but tests and fires only what concerns the columns that it sets. Only tables with a computed index got our trigger.

**Fix.** The upgrade and the upload give it to any table with a stale column that a `CHECK`, a foreign key or a virtual table rests on. No value changes.
A virtual table does not count if a trigger that runs at every `UPDATE` names it, so the usual full-text setup keeps working.

This work never keeps a database from opening. A scan that runs out of time counts as stale. If the trigger cannot be committed, or 0.2.0's database gets a backlog instead, the database opens without it, and the host logs a warning.

**Set aside, by reasoning.** The trigger wherever `StoredValueCopies.mayExist`: it would refuse harmless updates of apps that work, such as any whose audit trigger names the column.

It missed [what comes later, and two kinds of full-text setup](last8-stored-column-rested-on-later.md).

The tester saw the script fail. The tests fail without the fix, but for the third, which guards against a fault of the fix itself.
