# The backup stayed stopped after the right disks were put back

- **Promise:** O27, O36
- **State:** fixed
- **Test:** UploaderTest.theBackupGoesOnOnceTheRightDisksAreBack, aLeaderThatWasSetBackWithItsMemoryStaysStoppedOnceItHasPassedTheBackup, `e2e/src/backup-old-disks.test.ts`
- **Cost:** A fork's note now holds a term's id, which older releases never read

The list of known bugs had it. **Cause.** A fork's note stopped every later leader, whatever its history.

**Fix.** The note names the term of the leader that left it, and binds only that history. Any other is judged by the archive's end, and removes the note if it passes.

**Set aside.** Judging by the archive's end alone. A leader that was set back with its memory keeps its term's id, and would pass once its log was long enough.

A note with no id still stops every history. Release 0.4.0 left such notes, and so does a shard whose feed contradicts the catalog's backup.
