# A libSQL replica's prepared SELECT misses its transaction's writes

- **Promise:** D3
- **State:** open; only the client can mend it
- **Test:** `e2e/known/replica-reads-outside-transaction.mjs`, expected to fail
- **Cost:** none

**Found by** a tester of clients. Two withdrawals of 60 from 100 both passed their check, and the transaction committed.

**Cause.** The client decides as it prepares a statement whether it runs locally. The read sends no request, so the server cannot tell that transaction from one that has not read.
Sending the replica uncommitted pages would show them to its other readers, and keep them after a rollback.
