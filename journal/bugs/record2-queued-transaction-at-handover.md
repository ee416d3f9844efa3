# A planned change of leader rolled back a transaction that had just begun

- **Promise:** D20, D9, F21
- **State:** fixed
- **Test:** `StreamHandoffTest.aWriteThatWaitsForTheLockIsSentBackAndKeepsItsStoredSql`
- **Cost:** the writers that wait lose their order at a hand-over

Found by an independent check of clients' records. With 16 writers queued, one lost its transaction 150 ms after its `BEGIN`.

**Cause.** The hand-over held back new requests, but those that already waited for the lock went on opening transactions.

**Fix.** They are sent back, and their edges' next attempts wait at the gate. The script failed on 923f892 and passes with the fix. The test fails without it.
