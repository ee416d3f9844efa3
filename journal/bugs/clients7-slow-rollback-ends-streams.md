# A large write that ran out of time was taken for a runaway

- **Promise:** U19, D19, D20, D9
- **State:** fixed
- **Test:** `OverdueTest`
- **Cost:** Such a request is answered when its rollback ends, about 0.25 s for each 100 MB after its time

An independent test of clients ran updates of 800 MB past `request_millis`. The request got 400, and the database's other streams ended.

**Cause.** SQLite rolls an interrupted write back inside the same step. That took more than the second which the watchdog gives a statement to stop.

**Fix.** A read of a journal starts that second again. A statement that has run away reads none.

**Set aside, by reasoning.** Ending the playback early, since the staged pages are dropped anyway: SQLite would keep changed pages in its cache, and a rollback to a savepoint reads the same file.

The test failed before the fix. The tester saw the script fail, and it holds now.
