# A rollback could break the limit on a transaction

- **Promise:** D8, D20
- **State:** fixed
- **Test:** `LimitsTest.noLimitStopsARollback`
- **Cost:** none measured; a rollback writes less

An independent test of streams closed a stream whose transaction was just past `transaction_bytes`, with its last pages in SQLite's cache
alone. That gave 500, and ended the other streams. The rollback wrote the old pages back, and they were counted as changes.

The staged pages are dropped anyway, so writes during a rollback are now ignored. Skipping only this limit would have left the same failure
on a full disk. Temporary files may likewise grow during a rollback. The test failed on 923f892 and passes now. The script was seen to fail
there, and holds with the fix.
