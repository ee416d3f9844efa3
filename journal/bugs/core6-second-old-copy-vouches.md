# A second old copy on the same machine is not known to be old

- **Promise:** B8, B9
- **State:** open
- **Test:** `OldDiskTest.theShardStillWaitsWhenASecondOldCopyIsTried`, expected to fail
- **Cost:** none

An independent test of this round's fixes found it. Two members, a and b, get old copies of their disks, and the shard waits, as it should.
The operator then gives a a later copy, which is still from before a write. No machine has rebooted or lost its mark.
The shard serves at once, without that write, and the status is clean. Two old disks are outside the fault model (F12), so this is a hole in the check that stops such a shard.

The unit test puts the same copy back twice, which is enough. It passes if a only restarts. By the code, a start on an empty folder before the old copy does it too.

**Cause.** The start on the first old copy draws a new incarnation, and overwrites the mark with it (`LoggedStore`). The second copy has the former incarnation,
so `SyncPoint.isBehind` is false. The note that the store is old (`KnownOld`) was on the first copy's disk, and went with it.

**To try.** No fix has been tried: it was found too late. Let the mark keep the last point of the few incarnations that it has replaced in this boot,
and note a store that is behind any of them. The right disk reaches its incarnation's point, so it still passes.
