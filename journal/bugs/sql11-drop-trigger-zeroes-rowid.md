# DROP TRIGGER lost the last rowid and the count of changes

- **Promise:** D16, P1
- **State:** fixed
- **Test:** `StoredColumnsTest.droppingATriggerKeepsTheLastRowidAndTheCountOfChanges`
- **Cost:** [the bug that the follow-up had fixed](sql10-stored-column-search-relinked.md) is open again

**Found by** an independent test of the latest SQL fixes; no release had it. In a database with any stored column, a transaction fed an FTS4 index and dropped a trigger. Then `last_insert_rowid()` and `changes()` gave 0 and 1, not 7 and 3.

**Cause.** The savepoint around the statement and its follow-up flushed the index, whose writes replaced both.

**Fix.** `DROP TRIGGER`, `CREATE VIEW` and a rename are no longer followed up.

The test and the script failed before, and pass now.
