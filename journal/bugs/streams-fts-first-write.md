# A transaction's first write got SQLITE_BUSY_SNAPSHOT on a virtual table

- **Promise:** D12, D13
- **State:** fixed
- **Test:** `LockingTest.connectingAVirtualTableTakesNoSnapshot`, `ReuseDifferentialTest`
- **Cost:** two more statements when a transaction connects a virtual table; not measured

An independent test of streams had an `INSERT` that feeds FTS5 wait for the lock, as its transaction's first statement. Compiling it
connected the table, which read its settings and so pinned a snapshot. The differential test met the same with R-trees.

If compiling alone took the snapshot, the transaction is now ended and opened again, with its savepoints and `defer_foreign_keys`. A
transaction that has already written a temporary table cannot be, and acts as in SQLite. The test failed on 923f892 and passes now. The
script was seen to fail there, and holds with the fix.
