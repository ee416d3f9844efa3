# With backups on, a database could not be deleted while it was branched all the time

- **Promise:** D9
- **State:** fixed, by [one rule at the restore](../copies-before-a-loss.md), which replaced the fix below
- **Test:** `LateDeletesTest`, `e2e/src/backup-recovery.test.ts`, and `RevocationsTest.aSourceIsDeletedWithNoWaitForTheBackupOfItsNewBranch`
- **Cost:** A restored fleet holds some data that its owners meant to delete, for 7 days.

The tester of the last fixes found it, with a folder backup and no fault. At 5 branches a second the delete got 200. At 20 it got 503 eight times of nine, and at 66 twelve times of twelve. Release 0.4.0 deletes at once.

**Cause.** Since e664a5e2, `YoungBranches.backUp` waits until the backup has every branch, even those made meanwhile. Nothing held new branches off.

**Fix.** A branch that comes while its source's delete waits is decided after that delete. It gets 404 if the source is then gone. It waits only once, so deletes that keep failing starve no branch.
