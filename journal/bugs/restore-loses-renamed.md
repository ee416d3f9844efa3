# A restore keeps a rename's delete but not its branch

- **Promise:** O33
- **State:** fixed, by [one rule at the restore](../copies-before-a-loss.md), which replaced the fix below
- **Test:** `LateDeletesTest`, `e2e/src/backup-recovery.test.ts`, and `RevocationsTest.aSourceIsDeletedWithNoWaitForTheBackupOfItsNewBranch`
- **Cost:** A restored fleet holds some data that its owners meant to delete, for 7 days.

An independent test of [the fix for undone deletes](fleet-restore-undoes-deletes.md) branched a database, deleted the source, and lost the fleet within 4 s.
After the restore the source was gone and the branch was lost. The data is still in the old fleet's backup, under the source's name.

**Cause.** A delete hurries the catalog's upload, but not the shard's. Before that fix, the catalog's upload came first only by chance.

**Fix.** The sequencer remembers the branches of the last 30 s (`YoungBranches`). Before it deletes a source, it has their shards upload them. That covers expiries and the restore of one shard too.
A new sequencer finds such branches in the catalog's last 10,000 entries. The finder's script holds.

| Other ways, on paper | Why not |
|---|---|
| Make the branch again at the restore | It cannot for a branch on another shard, and needs more rules for a source that was written since, and for a branch of a branch. The test that was expected to fail assumed this design, and was replaced. |
| Let only the delete's answer wait for the shard | A delete that got 504 could still leave neither name. |
| Wait for a branch of any age | A shard whose backup has stopped would bar such deletes for good. |

**The 503 after 1.2 s stays.** A delete must answer within 3 s, and needs two uploads in turn: the branch's, and then its own entry's. An upload can take any time, so at some length the choice is a refusal, a late answer, or the loss above.
A longer wait would take time from the second upload, and turn clean refusals into 504s. The upload goes on, so a repeat succeeds.
