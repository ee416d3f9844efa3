# Reserving each resource in one way

**Problem.** Eight classes worked out thresholds from the disk's reserve. `Scratch` compared the room above the reserve with minus three quarters of it,
where `Progress` compared the free room with a quarter. Nobody could see that these are one threshold, or in which order the uses of a disk are refused.
Six classes each refused an account's share of some places by hand, under two rules that differed by one place.

| Option | Verdict |
|---|---|
| One ledger of reservations for the disk, as the design review proposed | On paper. Compaction and other programs take room without asking, so a ledger would still have to follow the measured room. It would also change who is refused on a full disk. |
| One table of what each use must leave free, judged against the measured room | Chosen, as `storage.DiskUse`. No threshold has changed. |
| One report of a follower's room, in place of both `DiskWatch`'s and Raft's | Not done. Raft's report is about one follower's catching up, in ledger shards too, while `DiskWatch` restricts tenants. Both now use the table. |
| One class for an account's places and their 429 | Chosen, as `limits.Places`: look-ups, listeners, changes of the catalog, restores, templates and transfers. The last free place can now go to an account that has none, in all six. |
| One place for every 429 | Not done. Most of the others bound one queue in one line, and a shared class would only hide the condition. |

Whether a large commit fits was decided half in the object and half in `DiskWatch`. It is now one method of `DiskWatch`.
