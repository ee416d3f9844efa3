# An override went on from a copy that was older than the backup

- **Promise:** O25, O27
- **State:** fixed
- **Test:** `e2e/src/backup-old-disks.test.ts`
- **Cost:** A new call at level 5. While the backup cannot be read, an override needs `--discard-backup`.

The list of known bugs had it. **Cause.** The backup was consulted only if no member had a copy.

**Fix.** The edge asks for the stamp of the backup's last entry, and refuses unless a copy within reach has that entry. A region's restore does the same for a shard with a copy outside the region.

**Set aside.** Comparing positions. Old disks that have elected a leader are in a later term than the backup, and still lack its writes.
