# A restore to a time gave a deleted organization's data to the later owner of its name

- **Promise:** O30
- **State:** fixed
- **Test:** RestoreTest.earlierOrganizationOfTheNameIsReachedOnlyByItsId, laterOrganizationCountsBeforeTheBackupHasIt
- **Cost:** While the catalog's backup is behind, a restore needs `--from-org-id`

An independent test of backups and restores found it. **Cause.** The name's owner was looked up in the catalog as of the time asked for.

**Fix.** The owner is the last in the whole backup, once [the backup has reached the present](restore-undo-delete-at-once.md). An earlier owner is named by `--from-org-id`,
which also ends the known issue that its databases could not be reached.

**Set aside.** Asking the running fleet for the id. A fleet that was set back gives ids out again, so its id could name a stranger in the backup.

The unit tests use calls that came with the fix, so they were seen to fail with only the fix's own lines taken out.
