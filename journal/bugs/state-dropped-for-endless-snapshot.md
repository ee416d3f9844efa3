# A member on a nearly full disk deleted its sound state for a snapshot that could not finish

- **Promise:** O20, F3
- **State:** fixed
- **Test:** `CatchUpRoomTest.aBacklogThatDoesNotFitGivesWayToASnapshot`, `itKeepsItsStateThoughTheSnapshotIsSmallerIfThatCouldNotFinish`
- **Cost:** A snapshot that replaces a state of at least its size may take its disk down to a quarter of the reserve while it lasts. Below that, a member keeps its old state until the snapshot would bring the disk back above it.

A review of [the fix for a full disk's catch-up](core5-catch-up-overfills-disk.md) found it. The first test had shown it, until that fix made the test free 12,000 bytes half way. There is no script. Both tests failed before the fix.

**Cause.** Any snapshot that was no larger than the member's state was admitted, but no chunk was taken with under half of the reserve free. If the deleted state did not free that much, the member had no state, and got none.

**Fix.** A state is deleted only if the disk will take the last chunk too. For a snapshot that is no larger than the state, both checks use a quarter of the reserve. The test no longer frees anything.
The member remembers that allowance only until it restarts. After that, the transfer goes on once half of the reserve is free.

**Rejected.** Half of the reserve for both checks: a host below it, with many small shards, would keep all of their old states after their databases were deleted, and so never get its room back.
