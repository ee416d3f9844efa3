# An export from a lost fleet's backup was refused while the new fleet answered

- **Promise:** O30
- **State:** fixed
- **Test:** `e2e/src/backup.test.ts`, "comes back on new disks and ports"
- **Cost:** none

An independent test of [the wait for the last writes](restore-undo-delete-at-once.md) found it.

**Cause.** The export waited for the old backup to catch up with whichever fleet answered.

**Fix.** A fleet whose `backed_up_as_of` is later than this backup's end is writing another backup, so the export does not wait for it.
If the new fleet claims no time, and for `backup restore`, the refusals stay and name the options that go on.
