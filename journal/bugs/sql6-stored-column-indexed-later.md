# An UPDATE corrupted an index that was made later on an older SQLite's stored column

- **Promise:** D4, D1, O19
- **State:** fixed
- **Test:** `IndexUpgradeTest.anOlderStoredColumnCanBeIndexedLater`, `noTriggerOfTheAppsLetsAHarmfulUpdatePass`, `ConversionTest.uploadChangesNoStoredValueInATableWithNoComputedIndex`, `IndexUpgradeTest.anIndexMadeLaterOnAColumnThatKeptItsOldValueIsProtected`, `noOtherIndexBringsATrigger`
- **Cost:** `CREATE INDEX` scans its table once more for each stored column that it rests on; not measured. After an index on a stale column, some updates are refused until the owner follows the error

**Found by** an independent test of [that fix](streams-stored-column-upgrade.md).

**How it showed.** After the upgrade, `CREATE INDEX` on the column and an `UPDATE` of another column left the row missing from the index.
So did an `AFTER UPDATE` trigger of the app's with `RAISE(IGNORE)`, in a table that our trigger protected.

**Cause.** Only tables that had a computed index were brought up to date. And SQLite runs the newest trigger first, so the app's could skip ours.

**Fix.** Our trigger now runs before the update. There SQLite computes the new row from only the columns that some trigger names, so it names every input.
Tried on real nodes with 14 shapes of table, with and without an index, by upgrade from 0.1.0 and by upload.

The first fix also computed the other tables again. That was taken out: it [broke a `CHECK`](ops7-stored-column-breaks-check.md) and [a full-text index](ops7-stored-column-breaks-view-fts.md) in sound databases,
would change values that an app computed with its own `lower()`, and still left the tables that a trigger names to be corrupted, as a real upgrade from 0.1.0 showed.

Now `CREATE INDEX` itself looks at the stored columns that its index rests on, through other generated columns too. If one is stale, it adds our trigger under the same savepoint (`LaterDefinition`).
The harmful `UPDATE` is then [refused, with its remedy](streams-stored-column-upgrade.md), as it is where the index came first. A schema with no `STORED` takes the old path.

| Weighed | Why not |
|---|---|
| Computing the column again at `CREATE INDEX` | That [orphans rows](sql2-stored-column-orphans.md) then too. |
| Refusing the `CREATE INDEX` | A false alarm would block a sound database for good. One was found: a `REAL` column rounds a large integer, which a comparison does not. |
| The trigger on every such table at the upgrade | It would refuse the updates of apps that work, and may never make the index. |
