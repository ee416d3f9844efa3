# An upload took quadratic time in its tables with stored columns

- **Promise:** P24, O19
- **State:** fixed
- **Test:** `ConversionTest.theWorkOfAnUploadGrowsNoFasterThanItsTablesWithStoredColumns`, `norThanItsIndexedTablesWithOlderStoredValues`
- **Cost:** none

**Found by** an independent test of [the fixes for older stored values](sql8-unindexed-stored-column-drifts.md). An upload of 3,500 such tables was refused, and an upgrade that ran out of time protected no table.

**Cause.** For each table, every foreign key, view and trigger of the schema was read again. The list of suspects was filled only after that, within the scan's time.
A table with a computed index was also updated even if nothing was stale, which loads the schema again.

**Fix.** `StoredValueCopies` reads the schema once. The suspects are listed before the scan's clock starts. Only a table with a stale value is updated.

One upload each, to real nodes on a busy machine, with one row in each table:

| Tables | Before | After |
|---|---|---|
| 1,750 | 32 s | 1.1 s |
| 3,500 | Refused | 1.6 s |
| 3,500, each with an index on the column | Refused | 3.1 s |
| 3,500, each with a stale value | Refused | 21 s |
| 3,500, each with both | Not run | Refused |

**Open.** The work for each table that does have a stale value still grows with the schema: SQLite searches it for each new trigger, and our unchecked `UPDATE` loads it again.
The last refusal reads `no such savepoint: attempt`, and not that time ran out. An `UPDATE` that keeps the schema loaded was not tried, as all unchecked writes share that path.

The tests fail without the fix.

**In 0.4.0.** No trigger is added any more, the indexes are listed once for all tables, and the `UPDATE` keeps the schema loaded. The test of what was open passes unchanged.
