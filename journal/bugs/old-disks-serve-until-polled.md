# A shard on old disks served until a control node polled it

- **Promise:** B8, B9
- **State:** fixed, but for a limit
- **Test:** `WitnessTest.twoOldDisksOfRebootedMachinesHaltTheShard`, `aMachineThatIsRestoredWithItsMemoryHaltsTheShard` and `twoOldDisksDoNotFollowTheLeaderThatTheyHadReplaced`; for what is left, `oldDisksServeNothingThoughNoWitnessRemembersMore`, expected to fail
- **Cost:** A voter that has just started votes up to 1 s later while a witness is silent. An idle fleet of seven hosts sends 941 messages a second, of which four more witnesses' polls account for 48.

The review of known bugs named it. With two disks set back, a shard gave stale reads and confirmed writes from its election until the next poll, and so for a whole central outage.
The tests that had demanded no such leader had been changed to accept a later halt.

**Cause.** Only the witness ever asked, and every witness was in the centre.

**Fix.** [A voter asks the witnesses when it starts](../asking-the-witnesses.md), and four routing replicas are witnesses too. The tests again demand that no leader ever serves, now also with the centre down.

**Left, with proof.** Suppose that no witness in reach has seen the lost entry: it is from the last second, or those that saw it are away or have gone back too.
Every disk and message in reach is then that of a fleet which lost power just before that entry, and such a fleet must serve without the centre.
Only a write that waits for a witness would close the last second, and that is a fourth replica.
