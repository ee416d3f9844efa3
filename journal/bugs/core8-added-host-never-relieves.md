# An added host did not relieve one that lacked the room

- **Promise:** O20, O4, F20
- **State:** fixed
- **Test:** `FullDisksTest.anAddedHostRelievesOneThatHasNoRoom`, `noMoveForBalanceKeepsAMemberThatHasNoRoom`, `MembershipsTest.aNomineeThatFallsBehindKeepsNoOtherLearnerFromItsVote`, `CatchUpRoomTest.itKeepsItsStateUntilTheSnapshotFits`, `FullDisksTest.andOfItsLedgersToo`
- **Cost:** A replica that has lacked the room for 15 s is copied to another host, in another region if no nearer one fits, though room might have been made later. Protocol 3 has one more field.

An independent test of [the fix for a full disk's catch-up](core5-catch-up-overfills-disk.md) added a host while another was held back on six shards. Two minutes later those still had two voters.
The placer had begun two moves that kept the full host and dropped a sound one, and neither ended. Draining the full host mended all within 15 s. Before that fix, the host would have stopped.

**Cause.** The placer repaired only draining and silent hosts, and took a held-back one for steady. And a nominee that was unfit kept every other learner from its vote, for as long as it answered.
As read, the full host became one at its return: its first answer is compared with the commit from before it left.

**Fix.** A leader reports the members that have refused every snapshot for 15 s. The placer replaces them, after any member that is lost or draining, and begins no move for balance on such a shard.
An unfit nominee gives way to a learner that is fit.

**Runs.** The first three tests failed before the fix. A script had a host with 200 MiB free miss 900 MB, and added a fourth. It ran once on each side.
Before, a shard was still a copy short after 120 s. After, none was after 35 s.

The first test's fake leaders now name the member, and its fake host says that it is short of room, as real ones do.

**Ledgers** were left out at first, since they reported no load. Their leaders now name such members too, in a field of their own, so that no balancer takes a ledger for a place for databases.
A sequencer of 0.4.0 ignores it. The test's hosts are fakes, and this was not run on real processes.

**Beside it,** the same test saw [a shard that needed the held-back voter](core5-catch-up-overfills-disk.md), and [large deletes that filled a disk together](deletes-at-once-fill-disk.md).
