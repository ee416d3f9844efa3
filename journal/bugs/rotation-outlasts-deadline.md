# A rotation can take over 3 s while its shard is out of reach

- **Promise:** C5
- **State:** open
- **Test:** `sim.fleet.KnownBugsTest.aRotationIsAnsweredInTimeThoughItsShardIsOutOfReach`, expected to fail
- **Cost:** none

The simulator's seeds 1774 and 2364 showed it, too late in the session for a fix to be tested. It is new with [the second look at commits](record3-write-lands-after-block.md).

**Cause, read from the code.** `edge/manage/Databases.enforce` calls the shard with a time-out of its own, and not with what is left of the change's deadline. Blocks and size limits take the same way.
