# A second old copy on the same machine is not known to be old

- **Promise:** B8, B9
- **State:** partly fixed
- **Test:** `OldDiskTest.theShardStillWaitsWhenASecondOldCopyIsTried`, `RecoveryTest.everyOldCopyThatIsTriedIsKnownToBeOldAndTheRightDiskIsNot`; for what is left, `OldDiskTest.aDiskThatWasSwappedOutWholeIsKnownToBeOld`, expected to fail
- **Cost:** 16 bytes of shared memory for each disk that a node tries in one boot.

An independent test of this round's fixes found it. Two members, a and b, get old copies of their disks, and the shard waits, as it should.
The operator then gives a a later copy, which is still from before a write. No machine has rebooted or lost its mark.
The shard serves at once, without that write, and the status is clean. Two old disks are outside the fault model (F12), so this is a hole in the check that stops such a shard.

The unit test puts the same copy back twice, which is enough. It passes if a only restarts. By the code, a start on an empty folder before the old copy does it too.

**Cause.** The start on the first old copy draws a new incarnation, and overwrites the mark with it (`LoggedStore`). The second copy has the former incarnation,
so `SyncPoint.isBehind` is false. The note that the store is old (`KnownOld`) was on the first copy's disk, and went with it.

**Fix.** A start that replaces the mark's incarnation first appends its last point to the mark's file. A store that is behind any such point is noted as old.
The right disk reaches its incarnation's point, so it still passes. Keeping only the last few was not chosen: a node that starts again and again on an empty folder would push out the one that matters.

Both tests and the script failed before the fix, and pass now.

**Not covered.** A disk that was swapped out whole reaches its point too, so it passes even if the node has since acknowledged writes from another disk.
The mark cannot tell that from the right disk's return. It is treated as after a reboot, so it takes [a second old disk](two-old-disks.md) to lose a write.

**To try,** from a [review](../changed-tests.md): the mark could note that a replica has recovered on a later disk. That never happens while old copies are only tried and the shard waits.
