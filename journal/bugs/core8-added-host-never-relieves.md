# An added host does not relieve one that lacks the room

- **Promise:** O20, O4, F20
- **State:** open
- **Test:** `FullDisksTest.anAddedHostRelievesOneThatHasNoRoom`, expected to fail
- **Cost:** none

An independent test of [the fix for a full disk's catch-up](core5-catch-up-overfills-disk.md) added a host while another was held back on six shards. Two minutes later those still had two voters.
The placer had begun two moves that kept the full host and dropped a sound one, and neither ended. Draining the full host mended all within 15 s. Its script, run once more, showed the same. Before that fix, the host would have stopped.

**Cause, as read.** The placer repairs only draining and silent hosts, and takes a held-back one for steady. Why the newcomer got no vote is not known: in the consensus tests' rig, such a move gave it one.

**Beside it,** in one run: when a second host then stopped, the shard needed the held-back voter, whose disk the backlog nearly filled. Deletes got 504, and reads worked.
And twelve large deletes at once took a disk from 330 MiB free to none, since [each is checked by itself](large-work-on-full-disk.md). The node stayed up.

**To try.** Report held-back replicas to the placer, and repair them as leavers. Begin no move for balance that keeps one. Clear a nominee that stays unfit. Nothing has been tried yet.
