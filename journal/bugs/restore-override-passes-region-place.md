# The override founded a shard empty when a region's backup disk was not mounted

- **Promise:** O25
- **State:** fixed
- **Test:** ShardPlacesTest.norIsAPlaceWhoseDiskIsNotMounted
- **Cost:** If a region's place is really lost, the operator must move the shard's notes away, or discard the backup

An independent test of backups and restores found it. **Cause.** An empty mount point was taken for a shard with no backup, though a note in the main place said that the region's place had it.

**Fix.** A place that a note names, and that has nothing of the shard, counts as out of reach for [every reader](../backup-places.md).
