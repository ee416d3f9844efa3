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
