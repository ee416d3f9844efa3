# A temporary full-text table was billed as writes

- **Promise:** U2, U3, U4
- **State:** fixed
- **Test:** `UsageTest.temporaryTablesCountForNothingHoweverTheyAreWritten`
- **Cost:** an upcall for each changed row, on a stream with temporary tables; not measured

An independent test of the ledger filled such a table in ten transactions, and was billed 10 writes and 70 rows. Only an `INSERT`, `UPDATE`
or `DELETE` of temporary tables was left out, but the index writes its rows at `CREATE` and `COMMIT`. Rows that a temporary trigger wrote to
a temporary table were billed too.

On a connection with a temporary database, the row hook now counts the temporary rows, which are taken off. The hook also sees the rows that
a `REPLACE` removes, which SQLite does not count, so the result is never let fall below the rows inserted and updated in the database.
Counting nothing when no page changed would have mended only transactions that write nothing else. The test failed on 923f892 and passes
now. The script was seen to fail there, and holds with the fix.
