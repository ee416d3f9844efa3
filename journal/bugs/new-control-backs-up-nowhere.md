# A new control node backed the catalog up to an unmounted folder, and a confirmed delete came back

- **Promise:** Nothing is backed up while the disk is not mounted
- **State:** fixed
- **Test:** `BackupFoldersTest`
- **Cost:** A new backup in a folder begins only once most hosts are up.

This round's first tester of the operator's tools found it, by replacing the control node's machine as the runbook allows.

**Cause.** Only a note on the control node's own disk said that the fleet's subfolder had been made.

**Fix.** Every host keeps such a note too, and its status names the folders that it has met. A control node makes the subfolder only if most hosts answer and none has met it.
An entry in the catalog would have needed a level, and a sequencer before the backup can begin. A host of 0.6.0 names no folder, so the fix holds once one host is upgraded.
