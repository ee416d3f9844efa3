# The status claimed a later time than the backup could be restored to

- **State:** fixed
- **Test:** BackupSimulationTest, by its check `BACKUP_CLAIMS_HOLD`

The simulator's first runs with a backup found two causes. Neither lost data that was in the backup.

A segment could end at the very entry of a new snapshot, with a later time. The leader claimed that time, but readers listed only the segments after the snapshot.
So for up to 4 s an export to a claimed time was refused. It failed 14 of 16 seeds, whose snapshots follow each other closely. Readers now list that segment too.

The second was found by reading, while looking for the first. A replica that has won an election has no uploader until it commits an entry, yet the status counted its shard as led.
So `backed_up_as_of` left that shard out. Such a node now claims nothing.
