# ALTER COLUMN was refused for good beside stored JSON, in a new database too

- **Promise:** P17
- **State:** fixed
- **Test:** `StoredColumnsTest.noValueOfANewDatabaseIsTakenForAnOlderOne`, `ConversionTest.storedJsonOfStoredJsonIsDumpedAsPlainSql`
- **Cost:** a second scan of a column that rests on generated JSON; not measured

**Found by** an independent test of [the fixes for older stored values](sql8-unindexed-stored-column-drifts.md).

**Cause.** While SQLite computes a row, a generated column's text keeps its JSON subtype, so `json_array(a)` embeds it. Our scan read `a` from the table, got a string, and called the value stale.

**Fix.** A value is stale only if it also differs with such inputs' expressions in place of their names (`JsonInputs`). And `ALTER COLUMN` [looks only at the columns that it computes again](last8-dump-import-recomputes.md).
The test also tries affinities, collations, JSONB and chains through virtual columns. Affinity, collation and JSONB gave no false alarm by themselves. [JSON that an `INSERT` brings](last8-inserted-json-drifts.md) still counts as stale.

**Set aside, by reasoning.** Having SQLite compute each row in a twin table is exact, but makes a scan a write. The substitution is not exact past 100 uses of generated inputs, or for a virtual number that is computed from embedded JSON.

The tests fail without the fix. A script on real nodes failed before and holds now.
