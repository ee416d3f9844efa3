# One stored column made a migration of many views run out of time

- **Promise:** P1, D9
- **State:** fixed
- **Test:** `StoredColumnsTest.aNewViewCostsNoScanOfATableWithAStoredColumn`
- **Cost:** [the bug that the follow-up had fixed](sql10-stored-column-search-relinked.md) is open again

**Found by** an independent test of the latest SQL fixes; no release had it. Beside 300 tables, 1,000 views passed the limit of 30 s. So did 40 views over a million rows that a full-text index read.

**Cause.** Each `CREATE VIEW` read the whole schema, and could scan the table for older stored values. The unit test shows the scan.

**Fix.** `DROP TRIGGER`, `CREATE VIEW` and a rename are no longer followed up.

The test and the script failed before, and pass now.
