# A fleet that was set back while the backup's store was away replaced the catalog's backup

- **Promise:** O27, O33
- **State:** partly fixed
- **Test:** `TrimmingTest.aLogThatIsKeptForTheBackupIsTrimmedOnlyAfterward`, `UploaderTest.aLogThatCannotBeComparedWaitsForTheSequencersNote`; expected to fail: `UploaderTest.aSetBackIsKnownThoughTheLogHasBeenCutPastIt`
- **Cost:** A control node's log is not trimmed until it has reached the backup, for up to a million entries. A new leader whose log does not continue its backup begins anew 6 s later.

An independent test of the operator's tools set a fleet back with the backup's folder not mounted for a minute. The catalog's backup began anew, and `fleet restore` joined it to the shards of the lost history: all 12 backed-up databases were gone.

**Cause.** A set-back shows only by comparing the log with the archive's end, and the catalog trims after 30 s.

**Fix.** A control node holds its trimming until the store has answered, and a sequencer until its uploader has compared. The note that follows stops every shard.
A shard whose own log can no longer be compared waits 6 s for that note before it begins anew.

**What is left.** If the lost history had no entry in the catalog, only a shard's own log shows the loss, and it is cut past 512 MiB, or 32 on a nearly full disk.
So it is too for the catalog after a million entries, or if its control nodes have been replaced by empty ones meanwhile.

**Not tried.** A random number for each term, kept in the shard's state with the index at which the term ended, and in the archive. It needs no log, but changes the state, the objects and the restores.
Keeping a shard's log without bound would fill its disks, and refusing to begin anew would leave every fleet with no backup after a long outage of the store.

The tester saw the script fail, and it holds with the fix. The unit tests failed with the fix switched off.
