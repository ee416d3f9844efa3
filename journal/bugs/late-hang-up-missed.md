# A write can commit just after its client has hung up

- **Promise:** D30
- **State:** open
- **Test:** `StillWantedTest.soIsOneWhoseClientHasOnlyJustGone`, expected to fail. The stall has no test.
- **Cost:** none

**Found by** the author of [the check of waiting requests](waited-write-commits-unwanted.md), as what that fix leaves.

**Cause.** A host commits without asking if the edge knew the client to wait within the last 100 ms, plus two round trips to that edge.
And an edge notices that its loop has stood still only from 250 ms on. After a shorter stall in the middle of a turn, it takes a request for a prompt one, though its FIN may lie unread.

**Why it stays.** To ask before every commit would keep the write lock for a round trip to the edge. That would narrow the gap and not close it, since a FIN that is on its way cannot be seen. See [the design](../still-wanted.md).
