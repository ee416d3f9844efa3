# A shard is handed back to its full home, and reads that worked are refused

- **Promise:** B17, F20
- **State:** fixed
- **Test:** `HandoverRoomTest`
- **Cost:** When all of a shard's disks are short of room, it is more often led from another site than its home.

An independent tester of the core found it, in the fix of [large work on a full disk](large-work-on-full-disk.md). A home with 12 MiB free handed over, and a sort of 30 MB worked.
When the other two disks fell to 290 MiB, the shard went back to the home, and the sort got `SQLITE_FULL`.

**Cause.** Hand-overs knew only whether a disk was short of room. A leader that was short took every follower to have as much as itself, and a full leader made way for no follower that was short.

**Fix.** Disks that are both short are compared by their free bytes. A leader in its reserve makes way for a voter with half a reserve more. The home gets the shard back once it is within a quarter of a reserve.

**Rejected.** Comparing the stages of pressure. Disks that fill together cross each stage at slightly different times, and the shard would move at every one.
