# A restore from the backup loses its last seconds

- **Promise:** B8, N2
- **State:** open
- **Test:** `e2e/known/backup-last-seconds.mjs`, expected to fail
- **Cost:** none

The manual admits it (known bugs 1.4 and 1.5). It takes the loss of all three replicas of a shard.

**No fix is possible** within the other promises. The backup would have to hold each write before it is acknowledged, so queries would wait for the backup store, which O28 forbids, and its outage
would stop all writes. What could be fixed was: the backup [claims only what it holds](operator-paused-leader.md), and a restore names what is missing.

## A database that had just moved (fixed)

The test is `e2e/src/backup-moves.test.ts`. A shard's restore used to mark a database as lost if its handover was in the lost seconds, though the source's backup had all of it.
That was counted as part of the limit above, wrongly: the placer moves databases unasked, so a move turned the loss of 10 s into the loss of everything.

The rule now is that a shard's restore repeats each move that its backup lacks, from the backup of the move's source (`EarlierStays`, `RepeatedMove`). It uses the parcels of an ordinary move,
and goes back over several moves by the catalog's backup. Moves do not change. The cost falls on the restore alone: up to 10 s of waiting, and a replay of each source shard.

| Rejected | Why |
|---|---|
| Cut over only once the target's backup has the copy | The backup would still lack the handover, so a restore would need a second way to start a database. With the store down, moves either stop or are unsafe again. |
| The source keeps its frozen copy until the target's backup has the handover | A delete or a rotation ends a move at once, and must not wait for the store. With the store down, moves free no disk. It does not help if both shards are lost, which in a fleet of three hosts they always are. |

One wrong guess: the first draft had a command to count the database into its account's sizes again when the source had lost the freeze. The ledger's `SizeAudit` already mends that.

A target that is lost before its very first snapshot cannot be restored at all. So [no database moves there](move-to-shard-without-snapshot.md) until it has one.
