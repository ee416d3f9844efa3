# On a full disk, deletes were judged by what they could do

- **Promise:** O20, F20, B17
- **State:** fixed
- **Test:** `UsageTest.fullDiskJudgesADeleteByWhatItDid`
- **Cost:** not measured

An independent test of the ledger got `BLOCKED` at the third stage for a `DELETE` with an `ON DELETE SET NULL` or a trigger that did not
fire, and for a read with a temporary table.

What a foreign key does is now part of the delete, a trigger counts only if the row hook saw rows inserted or updated, and defining
temporary things is no write. A trigger that may write beside a virtual table, or on a stream that has changed the schema, is still taken to
have fired. Skipping the check when no page changed was rejected: an `UPDATE` to the same values changes none, and still takes a log entry.
The test failed on 923f892 and passes now. The script was seen to fail there, and holds with the fix.
