# A power cut within 15 s of a member's loss stops a shard

- **Promise:** B7
- **State:** open
- **Test:** `e2e/known/history-power-cut-after-loss.mjs`, expected to fail
- **Cost:** none

An independent test of the fault history showed known bug 4.3: A is lost, and 2 s later B and C lose power. They wait for A.

**No fix is possible** while a node must survive an old disk (F3). Take a write that A and B hold and C lacks. Then A is lost, and B reboots with a copy of its disk from before the write.
B and C see exactly what they see after an honest power cut, and going on would lose the write. Only the absent A can tell the two apart.

The 15 s could be shorter, but every pause of that length would then cost a vote, and open the wait of [the second fault](history-second-fault-no-vote.md).
If A is gone for good and the two disks are current, the override loses nothing.
