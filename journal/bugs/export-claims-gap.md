# An export claimed a gap just after a snapshot

- **State:** fixed
- **Test:** `RestoreTest.snapshotThatIsAheadOfTheLogIsNoGap`

The tester of backups found it in plain use. For up to 4 s a new snapshot is ahead of the log. The wait for the backup was content with that snapshot, but the search for a deleted database needs the log, and took the stretch between them for a gap.

The wait now goes by the log. A reader takes a newest snapshot for no gap as long as nothing else lies beyond the log. That is also stricter than the old rule for shards, which let any gap of under 10 s before the newest snapshot pass.
