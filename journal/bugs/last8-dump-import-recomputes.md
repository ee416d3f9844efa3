# An older stored value changed in a dump's import, or at ALTER COLUMN of another column

- **Promise:** P17, P24
- **State:** fixed
- **Test:** `ConversionTest.anOlderStoredValueWithAnIndexComesBackFromADump`, `StoredColumnsTest.alterColumnKeepsTheOlderStoredValuesThatDoNotRestOnItsColumn`
- **Cost:** an imported table that keeps a stale value under an index gets our trigger. An `ALTER COLUMN` that rewrites a table with stored columns checks it once more; not measured

**Found by** an independent test of [the fixes for older stored values](sql8-unindexed-stored-column-drifts.md).

**Cause.** The import treated a dump as an older SQLite's file, and computed indexed tables again. `ALTER COLUMN` computed every stored column again in its twin.

**Fix.** A dump's values are only protected. If one column is stale, the dump spells out all of the table's stored columns, since JSON that loads as an ordinary column would be embedded as a string.
The twin takes the stored columns that do not rest on the retyped one as ordinary columns, and so copies them. That also ends the refusal of such an `ALTER COLUMN`.
A table that fails `quick_check` is computed again whole, since any of its values may be converted.

The tests fail without the fix. A script on real nodes failed before and holds now.
