# A delete that waits for a silent read region holds up its shard's other changes

- **Promise:** C5
- **State:** fixed
- **Test:** `ReadRegionsTest.aDeleteThatWaitsForASilentRegionHoldsUpNoOtherDatabasesDelete`
- **Cost:** a delete or a change of a database with read regions takes one more round trip between the centre and its leader. While a region is silent it gets 503 and must be repeated, where it got 504 and took effect later. A new call at level 5

Known from [the design](../read-regions.md#what-it-costs-the-others), and now shown in the simulator. A region is cut off, and a database with an outpost there is deleted at once. Another database's delete in that shard then gets 504, and takes effect once the leases have ended.

**Cause.** A shard takes its feed in order. The delete may not enter the log until the outpost's leases have run out, which takes up to 4 s.

**Fix.** The wait has moved in front of the order. The sequencer first asks the leader to close the outposts, and only then gives the delete its place in the feed.
No answer depends on that call: the shard still closes any outpost that it finds when the entry comes.

Three other ways had been weighed against the code. All took the entry's place for given.

| Way | Why not |
|---|---|
| Log the delete at once, and hold only its acknowledgement | The leader would say that the database is gone while the region still answered its reads. The shard's cursor is also the acknowledgement of all entries before it. |
| Let later entries pass | The cursor would become a set, in the shard's state, the sequencer, the backup and the overrides. |
| Leases that end within a change's 2 s | They are renewed twice a second across regions, so a few lost packets would then stop a sound region's reads. |

**A write's wait of over 5 s did not reproduce.** It was inferred for a leader that is lost before it has logged the silence. In the simulator, a leader that was paused or killed 0.1 to 1 s into the silence made the write take 3.5 to 4.8 s.
`norDoesOneBeforeTheSilenceIsLogged` holds that to 5 s. The margin is a quarter of a second, so a slow election would still pass the limit.
