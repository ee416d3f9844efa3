# A branch that was made while its source's delete waited could be lost

- **Promise:** A source is deleted only once the backup has its new branches
- **State:** fixed, by [one rule at the restore](../copies-before-a-loss.md), which replaced the fix below
- **Test:** `LateDeletesTest`, `e2e/src/backup-recovery.test.ts`, and `RevocationsTest.aSourceIsDeletedWithNoWaitForTheBackupOfItsNewBranch`
- **Cost:** A restored fleet holds some data that its owners meant to delete, for 7 days.

The tester of the operator's tools found it in [the fix for renames](restore-loses-renamed.md).

**Cause.** The delete waited only for the branches that it had found at first.

**Fix.** It waits until none is left, within the same 1.2 s.

The same tester showed that a leader of release 0.4.0 answers without uploading. Refusing then would bar such deletes for 30 s throughout an upgrade, so that release's behaviour stays until its hosts are gone.
