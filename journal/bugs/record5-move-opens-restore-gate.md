# A move's failed cut-over opened a restore's gate

- **Promise:** C22, C29, F21, D9
- **State:** fixed
- **Test:** `RestoreTest.aMoveDoesNotLetTheWaitingQueriesIn`
- **Cost:** none

Found by an independent check of clients' records: queries got 503 during short restores of a database that was moving.

**Cause.** Restores and cut-overs shared one gate, and either opened it for both.

**Fix.** Restores have their own, since [queries wait out a long one](large-restore-refuses-queries.md).
