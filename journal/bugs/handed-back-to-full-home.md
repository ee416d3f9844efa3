# A shard is handed back to its full home, and reads that worked are refused

- **Promise:** B17, F20
- **State:** partly fixed
- **Test:** `HandoverRoomTest`; for what is left, its `aFullLeaderMakesWayForOneThatIsLessFull`, expected to fail
- **Cost:** When all of a shard's disks are short of room, it is more often led from another site than its home.

An independent tester of the core found it, in the fix of [large work on a full disk](large-work-on-full-disk.md). A home with 12 MiB free handed over, and a sort of 30 MB worked.
When the other two disks fell to 290 MiB, the shard went back to the home, and the sort got `SQLITE_FULL`.

**Cause.** Hand-overs knew only whether a disk was short of room. A leader that was short took every follower to have as much as itself, and a full leader made way for no follower that was short.

**Fix.** A home that is short of room gets the shard back only once its free bytes are within a quarter of a reserve of the leader's.

**Undone.** At first, a leader in its reserve also made way for any voter with half a reserve more. The fix's tester showed that a large delete's own spill makes such a difference.
The hand-over ended that transaction, at each leader in turn, in six tries of six. So a full leader still makes way only for a voter that is not short.
Leaving spills out of the comparison was not tried, since replication does not know of them.

**Rejected.** Comparing the stages of pressure. Disks that fill together cross each stage at slightly different times, and the shard would move at every one.
