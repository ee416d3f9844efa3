# Another transaction's COMMIT under the same key was acknowledged, and lost

- **Promise:** B8, D2, D3
- **State:** fixed
- **Test:** `DeduplicatorTest.aKeyedCommitRepeatsOnlyThatOfATransactionThatDidTheSame`, `norDoesAStatementRepeatOneWhoseStoredTextWasAnother`
- **Cost:** a hash of each request that leaves a transaction open; not measured

Found by an independent check of clients' records. A job sent one key with two transactions. The second `COMMIT` got the first one's answer, its rows were not stored, and its stream kept the lock for 10 s.

**Cause.** A receipt was found by the key and the request's text, and every `COMMIT` reads the same. So does a statement that is given by `sql_id`.

**Fix.** A baton has a hash of its transaction's requests so far, or of its stream's stored SQL, and the receipt keeps it. A repeat with another hash gets 400. One with the same gets the first answer.
A transaction that is still open is rolled back in both cases. The hash is in the baton, so this also holds once the second transaction has been lost.

**Designs that were dropped.** A 409 means "applied once" to a client, which is the same loss. Committing the second transaction would apply twice a job that is run again with a new timestamp in it.

The script failed on 923f892 and passes with the fix. The tests fail without it.
