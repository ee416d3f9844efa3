# After the runbook's repair of a log, deleted data outstayed the retention

- **Promise:** O34
- **State:** fixed
- **Test:** UploaderTest.dataLeavesInTimeAfterTheSnapshotsOfAnIdleLogWereDeleted
- **Cost:** Two more listings for each leader and oldest snapshot

An independent test of backups and restores found it. **Cause.** Expiry was set for the second snapshot's time. After the repair an idle log has one snapshot, with the old objects before it.

**Fix.** It is set for the first snapshot that has anything before it. A place that the shard has left is now emptied even if it has no snapshot.
