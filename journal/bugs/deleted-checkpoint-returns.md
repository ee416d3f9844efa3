# A restore undoes the confirmed delete of a checkpoint

- **State:** open
- **Test:** `BackupContentTest.aCheckpointsDeleteIsConfirmedOnlyOnceTheBackupHasIt`, expected to fail

The tester of the operator's tools found it. With the store away, the delete of a checkpoint got 200, and after the fleet's restore the checkpoint was back. No data is lost.

That delete is an entry of the shard's log, and only the catalog's entries wait for the backup. No fix has been tried. A shard's next bundle can be 5 s away, which is longer than such a call may wait.
`FastLane` would be quick enough, but a shard's own segment must not pass entries that are only in bundles. The answer 404 would have to wait too, and the call between edge and host needs level 7.
