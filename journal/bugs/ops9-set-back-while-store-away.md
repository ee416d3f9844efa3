# A fleet that was set back while the backup's store was away replaced the catalog's backup

- **Promise:** O27, O33
- **State:** fixed
- **Test:** `UploaderTest.aSetBackIsKnownThoughTheLogHasBeenCutPastIt`, `aSetBackIsKnownWhateverTheArchiveEndsWith`, `aShardThatWasIdleTakesNoSnapshotThatDoesNotFitTheCatalogsBackup`, `TermsTest`, `TrimmingTest.theIdOfAnEpochOutlastsItsEntriesAndReachesANewCopy`, `RestoreTest.hostUploadsNothingOfACatalogThatWasSetBack`
- **Cost:** One key for each election. A new leader reads the archive's last object, and a shard's snapshot first lists the catalog's archive and reads its last object.

An independent test of the operator's tools set a fleet back with the backup's folder not mounted for a minute. The catalog's backup began anew, and `fleet restore` joined it to the shards of the lost history: all 12 backed-up databases were gone.

**Cause.** A set-back shows only by comparing the log with the archive's end, and the catalog trims after 30 s.

**The first fix.** A control node holds its trimming until the store has answered, and a sequencer until its uploader has compared. The note that follows stops every shard.
A shard whose own log can no longer be compared waits 6 s for that note before it begins anew.

The tester saw the script fail, and it holds with the fix. The unit tests failed with the fix switched off.

**A second fix, for a shard whose log has been cut.** If the lost history had no entry in the catalog, only the shard shows the loss, and its log is cut past 512 MiB, or 32 on a nearly full disk.
But its state outlasts the log: a database's history has each commit's version and time. A new leader now goes back through the archive to the last commit that its state can speak for (`LastCommits`, `CommitWitness`).
If that database has not reached the version, or has it with another time, the leader leaves the note. No format changes.
A wrong note would stop a sound backup, so nothing counts that the shard may rightly lack: parts of an unfinished commit, templates, deleted databases, those that have begun a move, and earlier eras.

On a real cluster, the hosts were set back past 20 rows, and another database of that shard took 680 MB of updates while the folder was away. Before the fix, the backup's last state had none of the rows. Now it has all, and the shard stops.
With no set-back, the backup begins anew as before. Each case was run once.

**What those two left.** The state cannot tell if every database that lost a write has since given up that history, by its period or its bound in bytes, or has begun a move. The load that cuts the log can do that to the one database that it rewrites: with the 20 rows in that one, the same script still loses them.
Nor can it if the lost commits are more than 128 MiB, 1,024 objects or two snapshots before the archive's end. A ledger shard has no such history.
Nor has the catalog, after a million entries, or if its control nodes have been replaced by empty ones meanwhile.

**Set aside, by reasoning.**

| Way | Why |
|---|---|
| Never destroy what cannot be shown to be of this history | Beginning anew deletes nothing: the old objects stay for the retention. The harm is that the new snapshot is the latest, as it must be after a mere outage. Keeping them longer breaks O34. |
| Refuse to begin anew when the state cannot tell | A fleet would have no backup after a long outage of the store. |
| Keep the log, or the history, until the store answers | It would fill the disks. |
| A random number for each term, kept in the shard's state with the index at which the term ended, and in the archive | It would close the rest, but changes the state, the objects and the restores. It was not built then. |

**The fix that stands** is the last of those: [an identity for each history](../history-identity.md). It replaced both earlier fixes.

On a real cluster of one host, the host was set back past 20 rows, and the same database took 700 MB of updates while the folder was away. With 0.3.0 the backup's last state then had none of the rows.
With the ids it has all 20, and every shard notes the fork, the ledger's too. With no set-back, the backup begins anew and no fork is noted. A catalog that was set back and then ran for 45 s noted its fork as well. Each case was run once, but for 0.3.0's: its first run looked after only 20 s, when the backup was still whole.
