# A `fleet restore` that was cut short among the nodes' folders could not be run again

- **Promise:** O33
- **State:** fixed
- **Test:** `backup-s3.test.ts`, "brings back the fleet"
- **Cost:** none

An independent test of backups found it, with a kill. The second run said that the folder already held a fleet.

**Cause.** `fleet.json` is written before the nodes' folders, and any folder with one was refused.

**Fix.** While the note of the attempt is there, a second run writes the nodes' folders from that `fleet.json`. It leaves the store alone, since nodes may have started on it.

A reader of that fix saw that a second run would ignore a changed topology, and would take a fleet from `fleet init` in that folder for a restored one. Both are refused.
