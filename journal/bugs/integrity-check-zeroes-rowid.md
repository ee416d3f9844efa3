# An integrity check lost the last rowid and the count of changes

- **Promise:** D16, P1
- **State:** fixed
- **Test:** `StoredColumnsTest.aCheckKeepsTheLastRowidAndTheCountOfChanges`
- **Cost:** none

An independent test of the clients left it as a lead. A transaction wrote to an FTS4 table and ran `PRAGMA integrity_check`. Then `last_insert_rowid()` gave 0, where the JDBC driver's SQLite gave 7.

**Cause.** Before a check, our own savepoint flushes the index, whose writes replace both values. FTS5 was not affected.

**Fix.** That savepoint keeps both, as our others do. A first try kept them around the check itself, and changed nothing.

Another old lead, that `ADD COLUMN … REFERENCES` over an older stored value orphans rows, did not show in three forms. The write that would orphan them is refused (`aReferenceThatIsAddedToAnOlderStoredValueIsNotOrphaned`).
