# A fleet on older or empty disks replaced its own later backup

- **Promise:** O27, O30, O33, O34
- **State:** fixed
- **Test:** UploaderTest.fleetThatWasSetBackLeavesItsBackupAloneHoweverFarItGoesOn
- **Cost:** two more lists in each review; such a fleet has no backup until an operator acts

An independent test of the operator's tools put a fleet's old disks back, and in another run started its nodes empty. The fleet uploaded a snapshot,
which became the backup's last state, and a restore then lacked what had been backed up.

The guard compared positions by term first, and every start holds an election. The uploader now asks whether its log contradicts the archive's end, which
within an era it never may. That can be seen only until the log has passed that index and been cut, so the first leader to see it, once a majority has
confirmed it, leaves a note in the store. A note about the catalog stops the shards too.

A random identity for each founding, as the report proposed, would not tell an old copy of a disk from the disk. One case is left: if the store is out of
reach from the fleet's start until its log has been cut past the archive's end, the contradiction is not seen, and the backup begins anew. That has [since been fixed](ops9-set-back-while-store-away.md).

The tester saw the script fail, and it holds with the fix. The unit test runs the uploader on a stand-in for the log, and was not run against the old code.
