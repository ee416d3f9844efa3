# One damaged part kept a whole shard from being restored

- **State:** fixed for parts with pages
- **Test:** `DamagedBackupTest.partThatEverySnapshotSharesCostsOnlyTheDatabasesInIt`, and `earlierSnapshotStandsInForADamagedOne`

It was a known cost of shared parts. A restore now takes an earlier snapshot that leads to the same end, if one does without the part. Otherwise it refuses and names the part, and with `--accept-older` marks only the families in it as lost.

It does not do that unasked, since a part in cold storage or in an unfinished copy of the bucket can be put back. A part with the shard's records or history cannot be passed over, and neither can one from before 0.6.0, which has no range of keys.
