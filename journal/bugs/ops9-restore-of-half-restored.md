# A restored fleet that was lost before each shard had a snapshot could not be restored whole

- **Promise:** O33
- **State:** fixed
- **Test:** `e2e/src/backup.test.ts`, "has the shards that its successor's backup lacks"
- **Cost:** `restored_from` in the fleet file gains `earlier`, once a restored fleet is itself restored. Older releases refuse such a file.

An independent test of the operator's tools found it. Fleet A was restored as B but for one shard, and B was lost and restored as C. `shard restore` said that only the override was left for that shard, though A's backup had it whole.

**Cause.** `FleetFile.succeeding` named B as C's ancestor, and dropped B's own.

**Fix.** An ancestor carries its own ancestor, and a shard's load tries each in turn, with the cut of the catalog that belongs to it. As before, it never passes over a backup that is out of reach. The script failed before, and passes now.
