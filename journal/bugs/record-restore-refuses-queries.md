# A short restore in place refused the queries that were under way

- **Promise:** C22
- **State:** fixed
- **Test:** `RestoreTest.aWriteThatWaitsForTheLockIsToBeSentAgainAndThenRuns`
- **Cost:** a long read that a restore stops runs again from its start

**Found by** an independent check of clients' records.

**Cause.** After 250 ms the restore stopped the object, which failed each of its requests with 503.

**Fix.** It stops them with `FENCED`, so the edge sends again those that have committed nothing. They wait at the gate like any new query. A request that has committed something is settled as before, and one in a transaction finds its stream ended.
