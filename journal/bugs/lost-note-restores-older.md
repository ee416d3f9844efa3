# A lost note sent a restore to a place that the shard had left

- **State:** fixed
- **Test:** `ShardPlacesTest.placesAreFoundThoughTheirLastNotesAreLost`, `EveryObjectTest`, `DamagedBackupTest`

The tester of backups found it. A region got a bucket of its own, and the main bucket lost a shard's only note. A minute later the status was clean, and `shard restore` exited with 0 and 1 of 20 rows.

The note was the only way to the region's place, and the patrol did not look for it. Readers now search the other places too, and the patrol asks for the note every 15 s. [The design](../missing-objects.md) has the options.
