# A fleet's restore lost a database that had just moved

- **Promise:** O33, B4, B8
- **State:** fixed
- **Test:** FleetRestoreTest
- **Cost:** `fleet restore` reads the catalog's backup once more, and the log of each shard that took a move since its last snapshot (not timed). The restored fleet's file lists the moves that were taken back. A database token that was minted after such a move costs a look at the catalog for each request, until the database moves again.

An independent test of the operator's tools killed a fleet when the catalog's backup had a move's end, and the target's lacked the handover. The target marked the database
as lost, and the source dropped the only copy.

`UnfinishedMoves` now asks the backups which of the database's stays is the last that one of them holds. The restore leaves out the database's entries from the next move on,
and adds one that puts its latest settings on that route. The shards pass over the same entries (`CatalogCut`), and the source loads a snapshot from before it dropped the database.
If the catalog's newest snapshot has trimmed the move, an earlier one is read. The test restores every combination of ends of the catalog's and the shards' backups, with and without
a snapshot at each end, for a move with a change or a delete after it, a move back, and a move onward.

Rejected:

- Cutting the whole catalog where all shards' backups have reached. One shard whose backup is an hour behind would cost the fleet an hour of creates, deletes and revocations.
- Opening the move again, for the shards to settle. That cannot go back over two moves, and drops a later rotation.
- Taking a move back when the target's backup is damaged or missing. Days-old data would pass for the last state. Only a target with no snapshot, whose move is under 10 s old, counts as lacking it.

The first draft parsed the log entries that have no command, such as a new leader's first, and so failed a shard's restore. `backup.test.ts` caught that.

It does not reach a source whose backup no longer has a snapshot from before the move's end. A single shard's restore [repeats the move](backup-last-seconds.md) instead.
