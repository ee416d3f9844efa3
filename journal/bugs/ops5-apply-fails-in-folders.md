# An apply that cannot write the folders blocks the way back

- **Promise:** O5
- **State:** fixed
- **Test:** `elastic.alone.ts`, "goes back to the earlier file after one whose folders could not be written"
- **Cost:** none

An independent test of the operator's tools left this as a lead. With `ca.key` away, `fleet apply` added a node and then failed. With the key back, the earlier file was refused: "d is not drained".

**Cause.** `fleet.json` was written before the nodes' folders, so the next run took the newcomer for a node that has run.

**Fix.** An apply writes `fleet.json` last, and also names what it has changed when the folders fail. `fleet init` and `fleet restore` still write it first, since it holds their new secrets.
