# After `up --restore` refused a shard, every `up` stopped the nodes before the override could be run

- **Promise:** O1, O25
- **State:** fixed
- **Test:** `e2e/src/backup-refusals.test.ts`, "a plain `up` waits for the override of a shard that has no backup"
- **Cost:** none

An independent test of the operator's tools found it. [The fix for a restore that was cut short](ops9-up-restore-cut-short.md) had brought it.

**Cause.** A plain `up` went on with the unfinished restore, and any refusal ended it, which stops the nodes.

**Fix.** It prints the refusal, and waits for the cluster to be ready, as it did before.
