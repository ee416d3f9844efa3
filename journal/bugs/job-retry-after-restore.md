# A job's retry ran its script on data that had had it

- **Promise:** a migration applies exactly once
- **State:** fixed
- **Test:** `JobMarksTest.aRetryGoesByWhatTheRestoredDataHasHad`, `aBranchHasHadItsSourcesJobsOnWhicheverShardItIsBorn` and `aRetryThatWaitsForARestoreSeesWhatThatBrought`
- **Cost:** a mark takes about 13 bytes in place of 8, and a branch copies its source's marks

**Found by** an independent tester. A database failed a job, and was then restored from one that had been migrated. The retry inserted the script's row a second time.

**Cause.** A mark said that a *database* had had a job. A restore changes the data under it.

**Fix.** A mark names the versions that have had the job. A snapshot lists the jobs of its revision, and a restore's commit carries that list, and begins and ends marks to match. A branch starts with the marks of its source's revision, also when it is born from a template's copy on another shard. The runner looked at the marks before its request waited for a restore, so the gate in front of the database now looks again.

**Rejected.** Marks in the 20 spare bytes of SQLite's header would travel by themselves. But 32 random ids do not fit, counters are given out again by a restored ledger, and an exported file would carry them into another organization.

**A second way.** A script that changed nothing made no commit, and so no mark. After `UPDATE prices SET p = p * 100` on an empty table, the app writes cents, and a retry on a copy of that data multiplies them. A migration now commits even if it is empty (`dataHasHadAJobEvenIfThatChangedNothing`).

The first two tests failed before the fix, and the third fails without the second look.
