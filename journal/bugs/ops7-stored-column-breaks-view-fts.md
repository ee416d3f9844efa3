# Computing a stored column again corrupted a full-text index that reads it through a view

- **Promise:** D4, O19
- **State:** fixed
- **Test:** `IndexUpgradeTest.aStoredColumnThatIsCopiedThroughAViewOrAStarKeepsItsValue`
- **Cost:** more tables keep their old values, and with a computed index refuse some updates

**Found by** an independent test of upgrades, before any release. A search missed the row, and failed once it was deleted. A trigger's copy by `SELECT *` kept the old value too.

**Cause.** [The test for copies](sql2-stored-column-orphans.md) looked only for the column's name, and not into views.

**Fix.** `StoredValueCopies` also counts a trigger or virtual table that names a view over the table, at any depth, and a trigger that names the table and selects `*`.
