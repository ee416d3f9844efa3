# A time before the backup began is refused with a wrong reason

- **Promise:** O30
- **State:** fixed
- **Test:** `backup.upload.RestoreTest.timeBeforeTheBackupBeganIsRefusedWithItsStart`
- **Cost:** none

An independent test of the operator's tools left this as a lead. `backup export --at` with such a time said "the backup has no organization acme", though the backup had it.

**Cause.** The search falls back on the catalog's first snapshot, which in a new fleet has no organization, and the message left the time out.

**Fix.** Both that message and the one for a missing database say "at that time", and when the backup starts if that is later.

**A lead beside it that is no bug.** `backup restore` without `--group` puts the new database in `default`, even if its source was pinned. So does a branch, and C26 covers only a group's own databases. The manual now says so.
