# A repeated `backup restore shop shop` gave an empty database

- **Promise:** O30
- **State:** fixed
- **Test:** RestoreTest.importThatFailedDoesNotHideItEither, `e2e/src/backup.test.ts`
- **Cost:** One more replay of a shard for each failed import of that name

An independent test of backups and restores found it. **Cause.** A refused import creates a database and deletes it again, and that was then the name's last database.

**Fix.** With no time given, a database that was deleted before its first write counts only if no other has had the name.

**Set aside.** Marking the import's delete in the catalog would miss a leftover that the operator deletes, and every backup made so far.

The unit tests use calls that came with the fix, so they were seen to fail with only the fix's own lines taken out.
