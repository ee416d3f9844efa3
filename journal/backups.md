# Backups

**Problem.** A shard's three replicas share a region, and there was no other copy. A backup must be at most 10 s behind, cost under a tenth
of the peak, never delay a query, and make requests by the shard and not by the database. The [manual](../docs/operate/backups.md) has what was built.

## What to copy

Only the chosen option was built. The verdicts on the others are reasoning.

| Option | Verdict |
|---|---|
| Each database as a SQLite file and its changes | The requests follow the 800,000 databases that are active in a day. |
| Each node's RocksDB, by its backup engine | Three copies of everything, bound to nodes that come and go, and behind by a flush. |
| Each shard's committed log, over a snapshot of its keys | Chosen. Both already exist to feed a follower. A move, a branch or an hour of usage needs nothing more. |
| A learner in another region | It is a fourth replica, which applies a wrong delete as faithfully as a right one. |

## Where the first design was wrong

| It said | What was built, and why |
|---|---|
| A follower uploads, from its log files | The leader uploads, from memory. It already tells the followers how much log to keep, so the backup is one more `min` in its heartbeat, and a new leader has what the old one had not uploaded. A follower would have needed a message, and an election of its own. |
| A segment leaves every 5 s | Every 4 s, or at 512 KiB. Entries wait in the 32 MiB that all of a node's logs share, and beyond that every replica would spill them to RocksDB. |
| Trimming of the feed must wait for the shards' backups | That would let a dead bucket grow the catalog. The sequencer instead lists the routes that a shard should hold, and the restore removes the rest before the shard is founded. |
| A restored shard's totals start a new source | They get new versions. The era of a refounded shard already puts its indexes above all earlier ones, so the ledger takes the lower counts. |
| Segments name their terms, so a fork shows | Not enough: a segment that began before an override and ended after it would join the history that was given up. No segment crosses an era, and a new era starts with a snapshot. |
| The restored fleet is the same fleet | It gets a new id. A drill beside production would otherwise have written later terms over production's backup. |

Three more things came up only while writing the restores:

- **An account's id is a sequence number of the feed.** After a fleet's restore, a new account would have taken the id of one that was lost with the last
  seconds, and that one's token would have opened it. The restored catalog skips 2^24 numbers. A log may have gaps only where it is trimmed, so it is trimmed as it is written.
- **One member loads the backup, not three.** Three would have had to see the same catalog to end with the same bytes. The others are founded with no state, and take an ordinary snapshot.
  The first version told the loader first and the others afterward; a slow sync on the loader would then have left it alone for good. All are told at once.
- **A move's target may have copied commits that the restored source never had.** The source refuses any move that began before its restore, unless it had frozen.

**A restored source may lack its freeze.** At first it served its old copy until the target was restored too and reported the handover, and the writes
in between were lost. Only the target's feed tells of a move's start, so the sequencer now lists the open moves from a shard that is being loaded.
The load puts each in the database's record, which answers nothing until the move's last entry replaces or removes it. Barring the move during the load
was rejected by reasoning: a target that has taken over may be acknowledging writes. For the same reason the source refuses a bar until the target has pulled again.

## Measurements

These are from eight cores, with `flotilla bench overload` against nodes on four of them. The cost, at 41df6a21, in the order of the runs:

| Backup | Peak | p99 at 70%, ms | Greatest lag, s | Objects |
|---|---|---|---|---|
| None | 26,223 | 70 | | |
| Bucket | 24,923 | 126 | 4.3 | 505 |
| Folder | 23,383 | 97 | 4.3 | 498 |
| Bucket, stopped with SIGSTOP | 24,539 | 54 | 89 | 33 |
| None | 28,252 | 45 | | |
| Bucket | 27,429 | 50 | 4.1 | 483 |
| None | 26,609 | 20 | | |
| Bucket | 27,058 | 43 | 4.2 | 494 |

Runs with no backup differ by 8%, so the bucket's 2% is within the noise. Its p99 was the higher one in all three pairs, and the folder's one run
misses the target. Neither was looked into. The folder shared a disk with the nodes' logs.

A million databases were restored twice. The fleet's restore replayed logs, and the shards' that followed it loaded snapshots.

| Commit | Fleet | All shards | Checked by a query | Warnings that a loop stood still |
|---|---|---|---|---|
| 41df6a21 | 68 s | 35 s | Every database after the first, and every seventh after the second | 5 |
| 65880bf6 | 85 s | 35 s | Every seventh after each | 0 |

Usage came back exactly each time. Between the two, a load began to store its changed records after each step, where it had kept all for one checkpoint.
The second commit has other changes too, so neither difference is known to be that one's.

## What is left

- A move in the lost seconds can leave its account's `databases` and `storage_bytes` off. A trimmed feed cannot tell a move from a delete.
- A move from a restored shard to one that is then founded empty is never settled, so its database answers 503 and cannot be deleted.
- Objects are not encrypted.
