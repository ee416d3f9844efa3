# ALTER COLUMN changed another column's older stored values

- **Promise:** P17, D4
- **State:** fixed
- **Test:** `IndexUpgradeTest.alterColumnChangesNoOlderStoredValueThatHasACopy`
- **Cost:** such an `ALTER COLUMN` is refused until the owner has run one `UPDATE`; a scan for each stored column, not measured

**Found by** an independent test of the upgrade's fixes. After `ALTER COLUMN stock`, a stored label had new digits, a search missed its row, and the full-text check failed.

**Cause.** Copying the rows to a twin computes stored columns again, and fires no trigger.

**Fix.** The copy is refused, with the remedy, if a stored column is stale and a key, trigger or virtual table may read it. Indexes and `CHECK`s were already rebuilt or tested.

**Set aside, by reasoning.** Keeping the old values in the twin: a column that rests on the retyped one has to be computed again.

Later, the twin [kept the other columns' values](last8-dump-import-recomputes.md), so only retyping an input is [refused](last8-stored-column-refusals.md).

The tester saw the script fail. The test fails without the fix.
