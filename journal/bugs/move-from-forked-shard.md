# A move put a set-back database in place of its newer backup

- **Promise:** B8, O33
- **State:** fixed
- **Test:** `e2e/src/backup-moves.test.ts`
- **Cost:** While the backup's store is away, no database moves from a shard whose leader was elected meanwhile. Replicas still move, so drains and repairs go on.

A tester set all of a fleet's disks back to a moment since which the catalog had no entry. Only the busy shards noted a fork, and the catalog and the idle shards went on uploading.
A database was then moved from a busy shard to an idle one. `backup export` and `fleet restore` both gave its older state, and reported no error.

A source now freezes a database only once its uploader has, in this term, found the archive to be of the shard's own history.

Rejected:

- Stopping the catalog's upload at any shard's note, or refusing moves once the note is there. If the store answers late, the move comes before the note.
- Having restores pass over moves from a forked shard. The catalog's later snapshots trim the entries that they would need.
