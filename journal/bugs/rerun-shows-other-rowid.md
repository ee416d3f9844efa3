# A keyed transaction that is run again showed rowids that were rolled back

- **Promise:** a repeat gets the first request's answer
- **State:** fixed
- **Test:** `KeysInTransactionsTest.butASecondRunThatWasShownOtherAnswersGets409`, and "give 409 to a keyed transaction…" in `e2e/src/api/streams.ts`
- **Cost:** Each answer within a transaction is hashed on the loop, which took 0.4 to 0.7 µs for one row, and 13 to 17 ms for 10 MB. A second run of most transactions that insert gets 409 in place of the first answer.

**Found by** a review of the manual. The second run's `INSERT` answers with rowid 2, its `COMMIT` gets the first answer, and the row has rowid 1.

**Cause.** Only the request that commits has its answer kept. The second run's earlier statements really run, and are rolled back at its `COMMIT`.

**Tried, and taken out.** We stored the answers of a transaction's keyed writes with its commit, and gave them to the second run, which then showed rowid 1.
A tester made a coupon pay twice with it. The second run's `UPDATE … WHERE used = 0` changed no row but was told that it had, and its `COMMIT` was no exact repeat, so the rest committed.
Such a run would have to be unable to commit, also after a `ROLLBACK TO`. That was not built. Nor can it help a write with no key, which is byte for byte the start of a new transaction.

**Fix.** From level 6 a baton carries a hash of its transaction's answers (`AnswerDigest`), and the commit's receipt keeps it. A second run whose hash differs gets 409, which says that the first was committed.
We had set this aside once, because it ends the first answer for nearly every rerun that inserts. But such a program had been shown false values, and 409 still tells it the outcome.
The hash leaves out each statement's duration and counts of rows read, or no two runs would match. A repeat of the `COMMIT` alone has the first run's baton, and gets the first answer as before.
