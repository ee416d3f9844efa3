# A fleet's restore kept a delete and lost the copy that a restore in place or an import had made

- **Promise:** O33
- **State:** fixed, by [one rule at the restore](../copies-before-a-loss.md), which replaced the fix below
- **Test:** `LateDeletesTest`, `e2e/src/backup-recovery.test.ts`, and `RevocationsTest.aSourceIsDeletedWithNoWaitForTheBackupOfItsNewBranch`
- **Cost:** A restored fleet holds some data that its owners meant to delete, for 7 days.

The tester of the operator's tools found it beside [the fix for branches](restore-loses-renamed.md).

**Cause.** Only branches held their source's delete back. A restore in place or an import never reaches the sequencer.

**Fix.** Both have their shard upload before they answer (`CopyBackup`). The first fix left imports out, since the fleet cannot know that one is a copy. It need not know: every import waits.
That fix also waited for only 3 s, which a large copy can outlast with nothing broken. The wait is now the 10 s by which a backup may be behind.

**The limit.** If the backup is further behind than it promises, the copy is confirmed without it. No design avoids that and keeps the other promises, since only three things can happen then:

| Choice | What it breaks |
|---|---|
| Refuse the copy | Imports and restores would depend on the backup's store. The copy has committed by then, so this is no clean refusal either. |
| Refuse the source's delete | An imported file may come from any database of any organization, so one shard's stopped backup would bar every delete. |
| Confirm both, as now | A restore can lack the copy. The source is still in the backup for the whole retention, so its data is not lost. |

A restore in place does name its source, so that one delete could be refused for a while, as a branch's is. That was not built.

An app's own writes are [the backup's last seconds](backup-last-seconds.md). A host of 0.4.0 has no call that makes it upload.
