# With one host on an old fleet file, the backup claimed writes that it lacked

- **Promise:** O27, O6, O29, O30
- **State:** fixed
- **Test:** `FleetStatusTest.aBackupThatGoesToTwoPlacesCoversNothing`, `VerifierTest.aLogThatEndsLongBeforeTheCatalogsIsAFault`
- **Cost:** `backup verify` exits with 3 while a shard's backup is over 20 s behind the catalog's.

An independent test of backups found it. The backup was given another folder, and one host restarted on its old file. `backed_up_as_of` covered 20 writes, `verify` passed, and an export had none of them.

**Cause.** Each node reported a time, and nobody asked which place it was about. `verify` did not look at how far a log reaches.

**Fix.** Nodes report their place. While they differ, the status claims no time, and names who has which. `verify` faults a log that the catalog's has left behind.
The host still uploads to its old place, as its file tells it to.

**Set aside.** Sending the place through the catalog would give the bucket's keys to every edge. Making the status unclean would stop the rolling restart that turns backups on, which waits for a clean status.
