# SQLite's own SQLITE_BUSY was taken for the write lock

- **Promise:** D8, D20
- **State:** fixed
- **Test:** `LockingTest.busyOfSqlitesOwnIsAnErrorAndNoReasonToWait`
- **Cost:** not measured

An independent test of streams called FTS4's `optimize()` within an `INSERT`, which SQLite refuses as busy. In a transaction that gave 500
and ended the other streams, and in autocommit it was retried until the deadline. Every `SQLITE_BUSY` was taken for a refused lock. A
statement now waits only if the file refused the lock during its step, and otherwise gets the error. The test failed on 923f892 and passes
now. The script was seen to fail there, and holds with the fix.
