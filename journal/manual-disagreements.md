# Where the manual disagreed with itself

A reading of 0.2.0's manual, by a model that had not written it, found 17 places where two pages differed. The stronger promise stands, unless it cannot be kept.

| | The disagreement | Outcome |
|---|---|---|
| X1 | Whether quarantine covers imports and dumps | It does, and `crash.test.ts` shows it. |
| X2 | Reads and deletes work on a full disk, or only small ones | The promise stands, and [is broken](bugs/large-work-on-full-disk.md). |
| X3 | Usage never goes down, or does at a restore | It stands, and is [partly fixed](bugs/usage-lost-writes-leave.md). |
| X4 | A lost ledger shard loses nothing, or its past hours | It loses no count. **The hours cannot be kept:** they go by when the ledger counted a write, which only its three lost disks and its backup knew. |
| X5 | Whether a leader that is stopped spares transactions and stored SQL | [It now does.](bugs/streams-clean-stop-stored-sql.md) |
| X6 | A clean restart fails no query, or only some kinds | It stands, and [is broken](bugs/known-clean-restart-race.md). |
| X7 | Every call is served with nothing broken, or restores, copies, hand-overs and overload refuse some | It stands. [Hand-overs](bugs/record-long-request-at-handover.md) are fixed, and [large restores](bugs/large-restore-refuses-queries.md) are open. **It cannot be kept** for more load than a fleet can serve, or for a create whose copy takes longer than the 3 s in which it must be answered. |
| X8 | Every call is answered in 35 s, or an upload has longer | **It cannot be kept** for uploads and dumps: up to 30 GiB must arrive, run and be checked before the answer is known. |
| X9 | After a 504, repeat with a key, which most calls refuse | Advice, and no promise. The manual now says what to do for the other calls. |
| X10 | Whether an upload that got 500 was applied | It was not. |
| X11 | Past a limit nothing is changed, or some end in 504 | It stands for every refusal. **It cannot be kept** for a limit that is met after a commit, such as an edge's room for the answer. That gets 504, which is no refusal. |
| X12 | A fault delays a revocation by 30 s, or for as long as it lasts | 30 s. |
| X13 | Whether tokens go on in a central outage | Minting does. **It cannot be kept** for rotations and API tokens, which change the catalog, whose truth is the central store. |
| X14 | A branch or a restore takes milliseconds, or copies pages | A branch in its source's shard does. **It cannot be kept** where pages must cross to another region, or be written back. |
| X15 | A pinned group stays at its site, or in its region | Its leaders are at the site, and the other replicas in the region, since three in one site would not outlive it. Only a region of under three hosts has followers outside. |
| X16 | A failover takes 1, 2, 4 or 10 s | The promise is 2 s. One is usual, and 4 and 10 are what judges allow. |
| X17 | The override undoes deletes, and a restore does not | [Neither does now.](bugs/disk-known-override-delete.md) |

## A check of those arguments

A review by a non-author read them at 9086f24. It built none of the fixes that it names.

| | Verdict |
|---|---|
| X4 | Sound for the exact hours. The shards' own hours go by commit, so they would change hours that are over. |
| X7, X13 | Sound. |
| X8 | Sound for uploads and dumps, but **incomplete**: a restore in place may take 30 minutes (`CopyCalls.RESTORE_TIME`), and the guarantees still give it 35 s. |
| X11 | **Not shown.** An edge could wait for room and fetch the answer again, as it does when a node has no room for it. The limits now also say that every 504 of theirs has run, which is false of an abandoned statement. It is now [an open bug](bugs/answer-finds-no-room.md). |
| X14 | Sound across regions. **Not shown** for a restore to a database's own past: a branch gets that content in the same shard without writing a page, so the cost is this design's. What users meet of it is [an open bug](bugs/large-restore-refuses-queries.md). |

| Open bug | Verdict on "no fix is possible" |
|---|---|
| [Two old disks](bugs/two-old-disks.md) | Sound for the lost write, **unsound for "unnoticed"**. A mark that is ahead of the store proves that the disk is old, and `LoggedStore.firstPoint` takes that for a mere reboot. Such a replica could answer no probe until it has caught up, as an empty one does, so two would stop the shard. That leaves disks swapped with a reboot. The simulator's `Disk.restore` always erases the mark. |
| [The backup's last seconds](bugs/backup-last-seconds.md), [a power cut after a loss](bugs/history-power-cut-after-loss.md), [line ends](bugs/import-line-ends-in-values.md), [the lock's queue](bugs/record-lock-queue-busy.md) | Sound. |
| [A second fault](bugs/history-second-fault-no-vote.md) | Sound for a fleet of three hosts. In a larger one, a quorum of other nodes could witness the return, and be asked at a recovery. That was not weighed. |
| [A stored column's conflict](bugs/stored-column-conflict.md) | Sound for two rows with one value. **Unsound for a chain:** a right state exists, and passes that go on while a row changes would reach it. |
| [A clean restart](bugs/known-clean-restart-race.md) | **No proof, and no try.** It names two fixes itself, and it breaks O14, though it lists no promise. Its script has no second edge to go to, so it asks more than O14, and does not show the race over HTTP. |

The guarantees have lost no promise of 0.2.0 but the 35 s of X8. "Those led elsewhere see no error" is no longer stated there, and follows only from the table of excuses.
