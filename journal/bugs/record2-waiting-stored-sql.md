# A planned change of leader ended a stream with stored SQL whose write was waiting

- **Promise:** D18, F21
- **State:** fixed
- **Test:** `StreamHandoffTest.aWriteThatWaitsForTheLockIsSentBackAndKeepsItsStoredSql`
- **Cost:** none

Found by an independent check of clients' records.

**Cause.** Only idle streams go to the successor, and this one had a request under way.

**Fix.** The request is [sent back](record2-queued-transaction-at-handover.md), and a request that fails with nothing written now leaves its stream idle with its stored SQL. The script failed on 923f892 and passes with the fix. The test fails without it.
