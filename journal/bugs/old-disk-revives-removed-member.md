# A node on an old disk led a shard beside its true leader

- **Promise:** B9
- **State:** open
- **Test:** `RandomFaultsTest.anOldDiskWinsNoVoteFromARemovedMember` and `norDoesItWhereHealingsNameTheirHeirs`, expected to fail
- **Cost:** none

A fixed seed of the random faults began to show it, after other fixes had changed its run. It was not tried on real processes or on 0.4.0.

A shard had the members a and d, and then moved to b, c and e. Some 40 s after its removal, a restarted on a copy of its disk from before that move, and ended its recovery 3 s later.
Node d had been removed too, and had since had a disk fault of its own. It took up the old membership and voted for a, so a led term 9 while b led term 13. The run ended there, but such a leader could give old values and confirm writes that are lost.

**Likely cause.** A recovery asks only the voters that the old disk names, and a removed member forgets the later members with its replica. The run's messages were not traced, so we do not know on whose answer a recovered.

**No fix was tried,** since it was found too late to test one. A removed member could keep the membership that removed it, or a blank one could ask the catalog before it joins.
The seed runs unchanged, as an expected failure. Another change of timing may hide the bug again, which mends nothing.
