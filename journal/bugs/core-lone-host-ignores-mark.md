# A fleet's only host served from a disk that it knew to be old

- **Promise:** A node whose folder is behind its mark waits
- **State:** fixed
- **Test:** `RestartRuleTest.norWhileItsMarkShowsThatItIsOldUntilAnOperatorOverrides`
- **Cost:** An operator who sets such a host back on purpose must delete its mark first, as the runbook says, or else override its shards.

An independent tester of the core found it. The host logged that its store was an old copy. It then gave stale reads, answered for a deleted database and confirmed writes, until the witness halted it.

**Cause.** The proof only kept a replica from vouching for others. A lone voter waits for nobody, so its own recovery ended at once.
That [was meant](two-old-disks.md), so that such a fleet could start from a copy of its folder. But deleting the mark already allows that, and a copy may also come back by mistake.

**Fix.** A lone voter with that proof does not end its recovery. Its latest disk, a member that shows that the shard has grown, or an override ends the wait.
`OldDiskTest.theOnlyHostOfAFleetGoesOnByItself` had demanded the old behaviour, and now deletes the mark first. So do the tests that unpack a stored cluster.
