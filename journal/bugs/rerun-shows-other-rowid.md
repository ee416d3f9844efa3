# A keyed transaction that is run again shows rowids that are rolled back

- **Promise:** a repeat gets the first request's answer
- **State:** open
- **Test:** `e2e/known/rerun-shows-other-rowid.mjs`, expected to fail
- **Cost:** none

**Found by** a review of the manual. The second run's `INSERT` answers with rowid 2, its `COMMIT` gets the first answer, and the row has rowid 1.

**Cause.** Only the request that commits has its answer kept. The second run's earlier statements really run, and are rolled back at its `COMMIT`.

**Tried, and taken out.** We stored the answers of a transaction's keyed writes with its commit, and gave them to the second run, which then showed rowid 1.
A tester made a coupon pay twice with it. The second run's `UPDATE … WHERE used = 0` changed no row but was told that it had, and its `COMMIT` was no exact repeat, so the rest committed.
Such a run would have to be unable to commit, also after a `ROLLBACK TO`. That was not built. Nor can it help a write with no key, which is byte for byte the start of a new transaction.

**Set aside.** The `COMMIT` could get 409 if a hash of the run's answers differs from the first's. That would end the manual's way to recover a lost `COMMIT` for nearly every transaction that inserts.
