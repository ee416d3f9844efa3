# A shard's older backup place passed for a deleted database's last state

- **Promise:** O29, O38
- **State:** fixed
- **Test:** RestoreTest.placeThatTheShardHasLeftDoesNotPassForItsEnd, VerifierTest.anEarlierPlaceIsCheckedAndTheGapAfterItIsNamed
- **Cost:** `verify` also reads the places that a shard has left

An independent test of backups and restores found it. A region's new place was mounted late, and a database was written and deleted meanwhile. The export gave 1 row of 20, and `verify` named no gap.

**Cause.** A chain knew only its own archive, so a log that ended in a place that the shard had left seemed to end for good.

**Fix.** [One reader](../backup-places.md) gives every chain the shard's notes as later points.

The unit tests use calls that came with the fix, so they were seen to fail with only the fix's own lines taken out.
