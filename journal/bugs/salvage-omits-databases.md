# A salvage leaves out databases that the copy holds

- **Promise:** the runbook's "A copy that was set aside"
- **State:** fixed
- **Test:** `backup.SalvageTest`
- **Cost:** the copy is read twice, and the folder also gets databases that were deleted shortly before it was set aside.

The tester of the operator's tools found that `flotilla shard salvage` wrote no file for some databases whose confirmed writes existed only in the copy.

**Cause.** A copy is a state and the log after it. The salvage applied the whole log, and then wrote what was left. An entry that deleted a database, or ended its move, took it away first.

**Fix.** A database is written out before such an entry is applied. Files are now made while the copy is read, so a first reading checks its checksum.
All three cases of the test failed without the fix.
