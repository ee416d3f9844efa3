# A nearly full disk refuses a large delete, and a read with a large sort

- **Promise:** O20, F20
- **State:** partly fixed
- **Test:** `DiskRoomTest.aLargeDeleteWorksOnANearlyFullDiskUnlessItWouldTakeTheLastOfIt` and `aLargeSortCannotTakeTheLastOfTheLeadersDisk`, `SpillTest.onlyDeletesSpillIntoTheReserveAndTheyLeaveAsMuchAsTheyTake`. `host.KnownBugsTest.aDeleteThatIsLargerThanTheFreeRoomWorks` is expected to fail.
- **Cost:** Such work takes more of the reserve, so it can bring its host to the next stage while it lasts, and leave a compaction without room. A host that is short of room reports after each 8 MiB, as well as each second.

A reading of the manual found that two pages disagreed (X2), and tests showed it. With a replica's disk in its reserve, a `DELETE` whose commit was over 16 MiB got 503. With the leader's under half of it,
a sort that needed over 16 MiB of temporary files got `SQLITE_FULL`. Nothing was changed in either case.

**Cause.** Three bounds inside the reserve were fixed sizes, whatever was free: 16 MiB of a commit, 16 MiB of temporary files, and 64 MiB of a transaction's files on its leader.

**Fix.** Each may now take as much as it leaves free. That holds for a statement's temporary files, for the files of a transaction that only deletes and drops, and for a commit that is no growth.
Hosts report their free bytes, so that the leader can judge a commit by the fullest replica before each part. Commits that come at once [share that room](deletes-at-once-fill-disk.md).

**Runs.** Both cases were seen to fail without the fix, as tests that were expected to. A script gave one host of three a disk of 2.5 GiB, whose reserve is 512 MiB, and deleted three quarters of the rows of tables of 90 MB. It ran once on the old code, and twice on the new.

| Work | Free | Before | After |
|---|---|---|---|
| A delete, on the leader's disk | 400 MiB | 503 | Done |
| A delete, on a follower's | 200 MiB | 503 | Done |
| A sort of 60 MB | 200 MiB | `SQLITE_FULL` | Done. In the first run the script left only 72 MiB, by mistake, and it was refused. |
| A sort of 400 MB | 200 MiB | `SQLITE_FULL` | `SQLITE_FULL` |
| Four deletes at once | 100 MiB | 503 for all | All done. In one run a compaction then ran out of room. The node stayed up. |

**The second fix.** Only the leader sorts, so one full disk need fail no read. A leader whose disk has been in its reserve for a second now hands over to a voter with room, and gets the lead back once it is no longer short.
`DiskRoomTest.aMemberWithRoomTakesOverSuchSortsUntilTheHomeHasRoomAgain` runs the sort that was expected to fail. Its queries are then answered at another site.

**What cannot be had.** Work that needs more than is free. A delete is atomic, and its history can be restored, so every replica must store the new pages while it still has the old ones. A sort must keep its rows somewhere.
Neither is bounded by any reserve: a transaction may change 10 GiB. Between half of the free room and all of it, the work is refused by choice, since the log and compaction need the rest or the node stops.
Smaller deletes, and the delete of a whole database, still work.

**Rejected.** Giving every transaction the larger part of the leader's disk: one account's open `INSERT` could then hold the host in its reserve, and have every other account's growth refused.
