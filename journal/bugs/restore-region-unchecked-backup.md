# A region's restore gave the region's copies up before it found the backup damaged

- **Promise:** A3
- **State:** fixed
- **Test:** `e2e/src/region-restore.test.ts`
- **Cost:** The backup is read twice. While the first reading takes over 10 s, the call gets 503 and must be repeated, which the command does.

An independent test of backups and restores flipped one bit of a log object. The command moved the shards and then failed, and the region's intact disks no longer counted when it returned.

**Cause.** The check only listed the objects. It also left out a shard with an empty joiner outside the region.

**Fix.** A host of the new region reads every object that the loads will, before anything changes. That covers each shard with no copy outside the region.

**Set aside.** Loading each shard before the move would also survive a store that fails in between. But only a member can load a shard, and the move chooses the members.
A store that fails in between now delays the restore, and loses nothing unless it loses objects.
