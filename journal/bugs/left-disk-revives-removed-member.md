# A node on a disk that it had left led a shard beside its true leader

- **Promise:** B9
- **State:** open
- **Test:** `RandomFaultsTest.aDiskThatWasLeftWinsNoVoteFromARemovedMember` and `norDoesItWhereHealingsNameTheirHeirs`, expected to fail
- **Cost:** none

A fixed seed of the random faults began to show it, after other fixes had changed its run. It was not tried on real processes or on 0.4.0.

A shard had the members a and d, and then moved to b, c and e. Node a returned to a machine that it had left, whose mark vouched for its old disk.
Node d held nothing of the shard by then. It recovered from a alone and voted for it, so a led term 9 while b led term 13. The run ended there, but such a leader could give old values and confirm writes that are lost.

**Cause,** from that run's end and the code. Only a voter that knows of a node's later life can refuse its old disk, and a removed member forgets the lives with its replica.

**No fix was tried,** since it was found too late to test one. A removed member could keep the membership that removed it, or a blank one could ask the catalog before it joins.
The seed runs unchanged, as an expected failure. Another change of timing may hide the bug again, which mends nothing.
