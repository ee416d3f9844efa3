# A restored fleet shut out a node that the lost fleet had forgotten

- **Promise:** O33
- **State:** fixed
- **Test:** `backup.upload.RestoreTest.andThoseThatTheLostFleetHadForgotten`
- **Cost:** none

An independent test of backups found it, with a topology that still listed a forgotten edge. The others refused that edge, and the CLI, which used it, saw a dead fleet.

**Cause.** The restore added a node only if the backup had no record of its name, and a forgotten node has one.

**Fix.** It is added again, as `fleet apply` would do.
