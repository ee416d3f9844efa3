# Removing a search left a table that refused UPDATE and DROP COLUMN

- **Promise:** P1, D8
- **State:** fixed
- **Test:** `StoredColumnsTest.aSearchsTriggerCanBeReplacedAndTheSearchRemoved`
- **Cost:** [the bug that the follow-up had fixed](sql10-stored-column-search-relinked.md) is open again

**Found by** an independent test of the latest SQL fixes; no release had it. The table had a stored column that embeds written JSON, or an older SQLite's values. Replacing the search's trigger also left `UPDATE` refused, if the table had any computed index.

**Cause.** `DROP TRIGGER` brought our trigger, and neither `DROP TABLE` nor the new trigger took it away.

**Fix.** `DROP TRIGGER`, `CREATE VIEW` and a rename are no longer followed up.

The test and the script failed before, and pass now.
