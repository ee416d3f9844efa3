# Checkpoints, and branches without rows

## The problem

A restore point was a time by the caller's clock, and lasted a day. Branches could stand in, but 20 unchanged ones of a 10 MB database added 205 MB to the bill, and each had a name, a token and a place in the catalog.

## Checkpoints

| Option | Verdict |
|---|---|
| A hidden branch for each checkpoint | The collector already keeps a branch's pages. But a move copies one layer, so each checkpoint would become a whole copy, or be left behind. |
| Hold the history's floor at the oldest checkpoint | It needs no new code, and keeps every commit since, for ever. A busy database would fill its disk. |
| Keys of their own in the store | Moves, the repeat of a move in a restore, and the collector would each need to learn of them. |
| **A list in the database's volume** | Chosen. The volume already goes along in a move and in the backup, and the collector reads it from its own snapshot. The cost is that the record is stored whole, which is why a database has at most 100. |

The entry that makes a checkpoint takes the head as it is applied. So a checkpoint is never born below the floor, and the collector's rule still holds: what is garbage in one snapshot is garbage for good.

`Volumes.keeps` was the obvious place to admit a checkpoint, and the wrong one. Sync and hot copies ask it about one revision, and then read the later ones too. Only branches and snapshots ask the wider question.

A move sends one image for each form of a page, at the oldest version that has that form. A page may have 101 forms, which is over half a parcel, so a parcel can now end among them. Deleting a checkpoint below the floor calls off a move that is under way. Otherwise the move would read pages that have gone, take that for damage, and rebuild its replica.

## The bill

The pages count in `storage_bytes` and not in `history_bytes`, because only the first is under the storage limit, and a checkpoint never expires. Applying an entry may not read a page, so the leader compares each checkpoint with the next revision that is kept, and logs the count. It compares bytes and not versions, so a move or a restore that rewrites a page unchanged does not alter the bill.

## `schema_only`

| Option | Verdict |
|---|---|
| Branch, and then delete the rows | The rows would be in the branch's history, and a crash between the steps would leave them in the branch. |
| Create an empty database, and run the definitions from the edge | It is not atomic, and a repeat under the same key would not know where it was. |
| **Build a new file on the host, and store it as a template's copy** | Chosen. The create is then an ordinary branch of that copy, in a pinned group too. |

A tester found two schemas that it refused: a full-text table that makes one of its shadows late, and a user's table that is named like a shadow. Such a table is now made without SQLite's check of its name.

## Times

One run on a machine with a load of over 70 on 32 cores, so these are upper bounds. The cluster was `flotilla up`, just started, and the database had 51 MB. Each call followed a write of one row.

| Call | Calls | Median | Slowest |
|---|---|---|---|
| That write | 100 | 7.9 ms | 43 ms |
| A checkpoint | 100 | 15.7 ms | 37 ms |
| A restore to one | 30 | 51 ms | 123 ms |
| A branch with `schema_only` | 30 | 44 ms | 114 ms |

On cores that nothing else used, three runs of `e2e/measure/operations.mjs` gave medians of 11.0, 10.4 and 10.3 ms, and the slowest of each 100 took 26.5, 26.3 and 23.9 ms. So the median meets the goal of 20 ms, and the slowest do not. Beside its own entry, it waits for the leader's confirmation, the check of a suspension and the audit list.
