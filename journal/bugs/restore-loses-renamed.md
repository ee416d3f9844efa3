# A restore keeps a rename's delete but not its branch

- **Promise:** O33
- **State:** open
- **Test:** CatchUpTest.branchKeepsTheDataOfASourceThatWasDeletedSince, expected to fail
- **Cost:** none

An independent test of [the fix for undone deletes](fleet-restore-undoes-deletes.md) branched a database, deleted the source, and lost the fleet within 4 s.
After the restore the source was gone and the branch was lost. The data is still in the old fleet's backup, under the source's name.

**Cause.** A delete hurries the catalog's upload, but not the shard's. Before that fix, the catalog's upload came first only by chance.

No fix has been tried yet. One would have a delete wait for its shard's backup too. Another would have the restore make the branch again where the backup has the source's very revision.
The earlier fix stays, since a deleted database that answers again is silent, and this is not.
