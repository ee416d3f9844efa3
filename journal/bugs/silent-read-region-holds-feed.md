# A delete that waits for a silent read region holds up its shard's other changes

- **Promise:** C5
- **State:** open
- **Test:** `ReadRegionsTest.aDeleteThatWaitsForASilentRegionHoldsUpNoOtherDatabasesDelete`, expected to fail
- **Cost:** none

Known from [the design](../read-regions.md#what-it-costs-the-others), and now shown in the simulator. A region is cut off, and a database with an outpost there is deleted at once. Another database's delete in that shard then gets 504, and takes effect once the leases have ended.

**Cause.** A shard takes its feed in order. The delete may not enter the log until the outpost's leases have run out, which takes up to 4 s.

Three ways out were weighed against the code, and none was built.

| Way | Why not |
|---|---|
| Log the delete at once, and hold only its acknowledgement | The leader would say that the database is gone while the region still answered its reads. The shard's cursor is also the acknowledgement of all entries before it. |
| Let later entries pass | The cursor would become a set, in the shard's state, the sequencer, the backup and the overrides. |
| Leases that end within a change's 2 s | They are renewed twice a second across regions, so a few lost packets would then stop a sound region's reads. |

**A write's wait of over 5 s did not reproduce.** It was inferred for a leader that is lost before it has logged the silence. In the simulator, a leader that was paused or killed 0.1 to 1 s into the silence made the write take 3.5 to 4.8 s.
`norDoesOneBeforeTheSilenceIsLogged` holds that to 5 s. The margin is a quarter of a second, so a slow election would still pass the limit.
