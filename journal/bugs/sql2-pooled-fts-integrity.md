# A used connection called a sound FTS5 table corrupt

- **Promise:** D4, D16
- **State:** fixed
- **Test:** `ConnectionPoolTest.integrityCheckSeesNoIndexThatAFullTextTableRemembers`, `ReuseDifferentialTest`
- **Cost:** a check of a database with virtual tables or statistics loads the schema again; not measured

An independent test of the fixes to pooling ran `PRAGMA integrity_check` beside searches and inserts, and four checks in ten reported a
checksum mismatch. 923f892 has it too. FTS5 keeps its index's structure on the connection, and looks whether that is current when a
cursor opens or a write begins. Its integrity check does neither.

A statement that checks integrity, by a pragma or its function, now has the virtual tables connected anew, and is never cached. Giving it
a new connection would have missed streams that keep theirs. Inside a transaction, the tables first store their new rows, which are
counted, and are connected once more after any undo, since one that has only read is not told of it.

The test failed before the fix and passes now. The script was not run before it, and holds with it.
