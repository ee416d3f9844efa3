# An integrity check tied its stream to the leader

- **Promise:** D17
- **State:** fixed
- **Test:** `RequestsTest.checkingADatabaseDoesNotTieAStreamToItsConnection`
- **Cost:** not measured

An independent test of streams ran `PRAGMA quick_check` on a stream, which then held a move off and ended at a failover. The check opens
SQLite's temporary database, and an open one was taken for temporary tables. A stream is now tied once the authorizer has seen it add a row
to the temporary schema, or set a number in that header. So renaming or dropping with `ALTER TABLE` ties none either. The test failed on
923f892 and passes now. The script was seen to fail there, and holds with the fix.
