# An UPDATE corrupted an index on a stored column from an older SQLite

- **Promise:** D4, D1
- **State:** partly fixed
- **Test:** `IndexUpgradeTest.whatTheIntegrityCheckMissesIsRebuiltToo`, `ConversionTest.whatTheIntegrityCheckMissesIsRebuiltToo`, `IndexUpgradeTest.noUpdatePartsAnOlderStoredColumnFromItsIndex`; for the updates that are refused, `sql.KnownBugsTest.anyUpdateWorksBesideAnOlderStoredColumnThatAKeyNames`, expected to fail
- **Cost:** where a column cannot be computed again, a scan, a trigger, and an error for some updates of its stale rows; not measured

**Found by** an independent test of streams, with a file from libSQL.

**How it showed.** An `UPDATE` of another column changed `3.3 EUR` to `3.3000000000000003 EUR`. The row was then missing from its index, and could not be deleted.

**Cause.** SQLite computes stored columns again at every `UPDATE`, but keeps up their indexes only if an input was set. `integrity_check` does not compute them, and our upgrade ignored them.

**Fix.** The upgrade and the upload update each row of such a table once, with no triggers, and rebuild what then fails the check. A table that fails
`quick_check` is not updated, since that would convert values that [ALTER COLUMN left](clients-retyped-index-corrupt.md).
[Databases that were already upgraded](fleet-stale-partial-index.md) get it too.

A stored column that a foreign key, trigger or virtual table names is [not computed again](sql2-stored-column-orphans.md). If a row's value is stale, the table gets a trigger that refuses an `UPDATE` in which the column
changes and its inputs do not, and says how to mend the table. A trigger cannot see which columns a statement sets, so it also refuses the harmless `SET net = net`: the remedy drops it first.
`UPDATE OF` the other columns would let that pass, but would miss a column that is added later.

The script failed on 923f892 and holds now.

**In 0.4.0.** The trigger has given way to [the check at the write](../stored-columns.md), which lets `SET net = net` through. Only the refusal is left.
