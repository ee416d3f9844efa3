# A region's restore lost a database that had just moved

- **Promise:** O39, A4
- **State:** fixed
- **Test:** ShardPlacesTest.theSnapshotsOfAllPlacesComeInOrderAndEachPlaceIsReadInItsTurn, RestoreTest.databaseThatWasLostWithItsRegionHasItsLastStateInTheEarlierPlace
- **Cost:** none

An independent test of backups and restores found it. The region had its own backup place, and was lost just after a move between two of its shards.

**Cause.** `EarlierStays` read only the source's latest place. The source was restored at the same time, and had just begun an archive in the new region's place, without the database.
`UnfinishedMoves`, `ShardLoad` and the export of a lost database made the same mistake.

**Fix.** All take their snapshots from [one reader](../backup-places.md).

The unit tests use calls that came with the fix, so they were seen to fail with only the fix's own lines taken out.
