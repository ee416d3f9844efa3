# A repeated keyed job misreported a database that was restored in place

- **Promise:** A migration is applied exactly once.
- **State:** fixed, but for a limit
- **Test:** `JobRepeatsTest.alsoIfARestoreInPlaceBringsTheOlderMarkBack` and `aMarkThatABranchWasBornWithAndHasUndoneHidesNoLossOfALaterRun`
- **Cost:** After a restore, a database can keep up to 16 more marks. The fix needs level 5.

The tester of the jobs' fixes saw this twice. A keyed migration ran, and 105 later jobs dropped its record. The database was branched, the job was repeated, and the database was restored in place from that branch.
After eight more migrations and a shard's restore, the job said `MIGRATION_LOST`, and a retry applied it again.

The tester also saw the opposite once. A branch of migrated data was restored to unmigrated data, the job was repeated, and a shard's restore lost that run. The job still said `done`.

**Causes.** A restore takes the source's order of marks, which undid the renewal, so the mark was displaced early.
And a branch's inherited mark had the making 0, as a run below level 5 has, so once undone it passed for the owner's undo of the later run.

**Fix.** The marks of the 16 latest makings that have visited a database are never displaced. An inherited mark has a making that no job has. Both tests failed before.

**Set aside, on paper.** Keeping the database's own order of the jobs that both sides have had fails if the source has had many jobs of its own.

**The limit.** A mark from below level 5 names no making, so nothing tells which run its owner undid. If such a job is repeated after its record is gone, and that run is lost, the job still says `done`.
The other answer would have a retry apply a migration that the owner has undone.
