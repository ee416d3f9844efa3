# An override founded a shard empty although the backup had it

- **Promise:** O24
- **State:** fixed
- **Test:** `e2e/src/override-backup.test.ts`
- **Cost:** one option, `--discard-backup`

An independent test found it. With all three disks of a shard lost, `shard override` founded the shard empty, and the backup then followed the empty shard.
Every database on it answered 503 for good, and could come back only under a new id. The manual warned of this, but a warning is no fix.

**Fix.** The override goes on from the best copy, and the backup is now the last of the copies. Only a backup that is in reach and has nothing of the shard lets it start empty.
A backup that is damaged or away gives 409, until the operator passes `--discard-backup`.

**Set aside.** The tester advised refusing the override. That would stop scripts that override every stuck shard, and would save no more data.
