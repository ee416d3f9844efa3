# A keyed transaction that is run again shows rowids that are rolled back

- **Promise:** a repeat gets the first request's answer
- **State:** fixed for writes that have a key
- **Test:** `KeysInTransactionsTest.andToEachOfItsWrites`, which failed before; for what is left, `evenIfOnlyTheCommitHasAKey` and `e2e/known/rerun-shows-other-rowid.mjs`, expected to fail
- **Cost:** a keyed commit logs and stores up to 64 KiB of its transaction's earlier answers. It needs level 5.

**Found by** a review of the manual. The second run's `INSERT` answers with rowid 2, its `COMMIT` gets the first answer, and the row has rowid 1.

**Cause.** Only the request that commits had its answer kept. The second run's earlier statements really run, and are rolled back at its `COMMIT`.

**Fix.** The answers of a transaction's keyed writes are stored with its commit. In a second run each such write still runs, so that its stream goes on, but it gets the first answer.
The client then sends the same later statements, also where they have the row's id as an argument, and a `UNIQUE` conflict with the first run no longer stops it.

**Left.** A write with no key cannot get its first answer. It is byte for byte the start of a new transaction, which must get a new rowid, and only the later `COMMIT` tells the two apart.

The `COMMIT` could get 409 if a hash of the run's answers differs from the first's. We wrote that and set it aside: the manual of 0.4.0 promises the first answer there, and nearly every transaction that inserts would lose it.
