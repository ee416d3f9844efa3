# A keyed transaction that is run again shows rowids that are rolled back

- **Promise:** a repeat gets the first request's answer
- **State:** open
- **Test:** `e2e/known/rerun-shows-other-rowid.mjs`, expected to fail
- **Cost:** none

**Found by** a review of the manual. The second run's `INSERT` answers with rowid 2, its `COMMIT` gets the first answer, and the row has rowid 1.

**Cause.** Only the request that commits has its answer kept. The second run's earlier statements really run, and are rolled back at its `COMMIT`.

**Not built.** The baton and the receipt could carry a hash of the transaction's answers, and the `COMMIT` get 409 where they differ.
That would end the manual's way to recover a lost `COMMIT` for nearly every transaction that inserts. The right answer needs the earlier answers to be logged with the commit, and given again.
