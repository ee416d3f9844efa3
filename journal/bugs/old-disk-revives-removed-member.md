# A node on an old disk led a shard beside its true leader

- **Promise:** B9
- **State:** fixed, but for a limit
- **Test:** `FormerMembersTest`, `RestartRuleTest.norDoTwoFormerMembersOnAnOldDiskAndAnEmptyOne`, and seed 34 of `RandomFaultsTest`
- **Cost:** A replica on an empty or old disk whose shard has no leader waits for a quorum of routing replicas. A placement grows by a membership, which edges do not get.

A fixed seed of the random faults began to show it, after other fixes had changed its run. It was not tried on real processes or on 0.4.0.

A shard had the members a and d, and then moved to b, c and e. Some 40 s after its removal, a restarted on a copy of its disk from before that move, and ended its recovery 3 s later.
Node d had been removed too, and had since had a disk fault of its own. It took up the old membership and voted for a, so a led term 9 while b led term 13. The run ended there, but such a leader could give old values and confirm writes that are lost.

**Cause.** We first guessed that a removed member forgets its successors, and that it should keep them. A trace showed that d had kept them, until its disk was emptied. It then recovered on a's word alone, and vouched for a in turn.
Three members do it too, if one is old, one is empty and one was only down during the move. In a whole fleet, an edge read 3 rows of 8, in the simulator and on real processes.

**Fix.** [A lost disk learns the members from a confirmed leader or the catalog.](../old-disks.md#the-members)

**Left.** If every former member is on a disk from before the move, all is as after a power cut at that time.
