# A second old copy on the same machine is not known to be old

- **Promise:** B8, B9
- **State:** fixed
- **Test:** `OldDiskTest.theShardStillWaitsWhenASecondOldCopyIsTried`, `RecoveryTest.everyOldCopyThatIsTriedIsKnownToBeOldAndTheRightDiskIsNot`, `OldDiskTest.aDiskThatWasSwappedOutWholeIsKnownToBeOld`, `RecoveryTest.diskThatWasSwappedOutIsOldForTheShardsThatWentOnWithoutIt`
- **Cost:** 16 bytes of shared memory for each disk that a node tries in one boot, and for each replica that begins or recovers after that. A disk that comes back after its shard has gone on from another vouches for nobody, even if nothing was written meanwhile.

An independent test of this round's fixes found it. Two members, a and b, get old copies of their disks, and the shard waits, as it should.
The operator then gives a a later copy, which is still from before a write. No machine has rebooted or lost its mark.
The shard serves at once, without that write, and the status is clean. Two old disks are outside the fault model (F12), so this is a hole in the check that stops such a shard.

The unit test puts the same copy back twice, which is enough. It passes if a only restarts. By the code, a start on an empty folder before the old copy does it too.

**Cause.** The start on the first old copy draws a new incarnation, and overwrites the mark with it (`LoggedStore`). The second copy has the former incarnation,
so `SyncPoint.isBehind` is false. The note that the store is old (`KnownOld`) was on the first copy's disk, and went with it.

**Fix.** A start that replaces the mark's incarnation first appends its last point to the mark's file. A store that is behind any such point is noted as old.
The right disk reaches its incarnation's point, so it still passes. Keeping only the last few was not chosen: a node that starts again and again on an empty folder would push out the one that matters.

Both tests and the script failed before the fix, and pass now.

**A disk that was swapped out whole** reaches its point too, so it passed even if the node had since acknowledged writes from another disk. This file first said that the mark cannot tell that from the right disk's return.
A review showed that it can: no replica recovers while old copies are only tried and its shard waits.

So a replica that begins or recovers adds its shard to the mark's history (`EarlierDisks`), and an earlier disk is old for the shards that were added after it.
One flag for the whole disk was not chosen: while copies are tried, shards with two sound members recover, and the right disk would then no longer free the others.

On real processes, a read gave the value from before an acknowledged write. It now gets no answer, and with the right disk it gives the new value. The unit test had been expected to fail.
