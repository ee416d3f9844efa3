# An outage of the backup's main place stopped the uploads to every region's place

- **Promise:** The backup is at most 10 s behind
- **State:** fixed, but for a limit
- **Test:** `UploaderTest.aRegionsUploadsOutlastAnOutageOfTheMainPlace`; `theyStillStopAtANoteOfAFork` and `norDoTheyBeginBesideAnotherHistorysCatalog` guard it
- **Cost:** Such a host makes two requests to the main place every 2 s, and can upload for that long after a fork has been noted.

An independent tester of backups read it from the code.

**Cause.** Before each segment, a leader looked in the main place for a note of a fork. It also noted its place there on the thread that uploads.

**Fix.** `CatalogWatch` looks in the background, and vouches for the epochs that it has found to be this fleet's. The note of the place has a thread of its own.

**The limit.** A host that has never seen the main place, or a shard with entries of a later epoch, still waits for it. Otherwise a fleet on old disks could write over its later history.
