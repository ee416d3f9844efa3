# A keyed migration ran twice once its ledger had lost it

- **Promise:** A repeat with the same key gives the same job
- **State:** fixed, but for a limit
- **Test:** `JobRepeatsTest.aKeyedOneRunsOnceThoughItsLedgerShardIsLost`; the two tests after it guard rival and leftover drafts
- **Cost:** The same key and body no longer run a migration anew once its job has been dropped.

An independent tester of jobs reported that a keyed job ran twice. Only that title was kept, so this way to it was found in the simulator.

**Cause.** Only the ledger knew the key. After an override or a restore, a repeat made a job with a new random id, which no database's marks named.

**Fix.** A keyed migration's id is a hash of its request. A second call waits for a draft of that id that is being made, and drops one that an earlier leader has left.

**The limit.** A database keeps 32 marks, so a repeat that comes after so many later migrations runs again.
