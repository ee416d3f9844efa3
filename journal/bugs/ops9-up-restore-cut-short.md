# `up --restore` that was cut short could be neither repeated nor finished

- **Promise:** backups.md, "A fleet"
- **State:** fixed
- **Test:** `e2e/src/backup.test.ts`, "comes back by a repeat of a restore that was cut short"
- **Cost:** None.

An independent test of the operator's tools found it, with a SIGTERM after the nodes had started. The repeat was refused because the folder held a cluster. A plain `up` waited 120 s for shards with no copy, and failed.

**Cause.** Nothing in the folder said that the catalog was restored and the shards were not.

**Fix.** The file `restoring-shards` is there from before the fleet file is written until the cluster is ready. While it is, a plain `up`, or one with `--restore` of the same fleet, goes on with the shards. It first waits for every member, so that a shard with a copy does not seem lost; the edge would refuse to restore one anyway. A restore that has finished is still refused, so that nobody takes an old drill for a new one. The script failed before, and passes now.
