# Undoing a delete at once left out the last confirmed writes

- **Promise:** O30, O38
- **State:** fixed
- **Test:** RestoreTest.lastStateHasTheWritesThatTheFleetHadYetToUpload, lastStateIsRefusedWhileTheShardsBackupStaysBehind, `e2e/src/backup.test.ts`
- **Cost:** With the fleet up, `backup restore` and `export` wait for two or three uploads, which are 4 s apart. A restore from a shard that is down needs `--at`.

An independent test of backups and restores found it. **Cause.** With no time given, the backup's end was taken for the present.

**Fix.** `Present` waits until the catalog's log and the shard's have a date from after the command's start. A log that stays behind is refused, unless it reaches the database's delete.

**Set aside.** Comparing with the operator's clock: one that is a few seconds slow brings the bug back. The second new date in a log proves the same with no clock.
Waiting for `backed_up_as_of` would let any shard that is down stop every restore.

The unit tests use calls that came with the fix, so they were seen to fail with only the fix's own lines taken out.
