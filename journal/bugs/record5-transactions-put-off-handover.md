# Open read transactions put a drain off for ever

- **Promise:** D9, F21, D20
- **State:** fixed
- **Test:** `StreamHandoffTest.aTransactionThatIsNeverIdleDoesNotPutTheHandOverOffForEver`
- **Cost:** none

Found by an independent check of clients' records. Three clients ran one long `SELECT` after another in open transactions. After 190 s the leader had not changed, and their database's batches got 504.

**Cause.** Every request of an open transaction passed the hand-over's gate, so there was always a long one to wait for. The time for which the database's other requests were held doubled with no limit.

**Fix.** Once the hand-over holds single databases, a transaction that has had its second is rolled back at its next request. Only requests that are running are waited for, and a hold ends after `request_millis`.

**Set aside.** Holding that request without the rollback would leave a half-done script waiting for the transaction's lock.
