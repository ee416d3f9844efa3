# A database could move to a shard that had no snapshot yet, and be lost with it

- **Promise:** O39
- **State:** fixed
- **Test:** UploaderTest.theLogIsNotReleasedBeforeTheFirstSnapshot, `e2e/src/backup-moves.test.ts`
- **Cost:** While the store is away, no database moves to a shard whose leader was elected meanwhile. A shard keeps its log during its first snapshot.

The list of known bugs had it. It takes the loss of the target's three disks.

**Cause.** Only a move's source asked whether its backup had begun, and that did not wait for a snapshot.

**Fix.** A leader's backup counts as begun once it has a snapshot, and a target starts no copy before that. A copy that is past its first round goes on, since its source may be frozen.
