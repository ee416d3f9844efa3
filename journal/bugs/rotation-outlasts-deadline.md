# A rotation could wait over 3 s for a shard that was out of reach

- **Promise:** C5
- **State:** fixed
- **Test:** `LongOutageTest.aRotationIsAnsweredInTimeThoughItsShardGoesOutOfReach`
- **Cost:** The shard is asked once, so a leader's loss at that moment gives 504, and the change must be sent again.

The simulator's seeds 1774 and 2364 showed it. It was new with [the second look at commits](record3-write-lands-after-block.md).

**Cause.** `edge/manage/Databases.enforce` called the shard twice with 5 s each, and not with what was left of the change's deadline. Blocks and size limits take the same way.
By the code, a real edge's connection still answered 504 after 2.4 s, since it keeps the time too. The simulator has no such connection.

**Fix.** One call, with the time that is left. The test took 7.1 s before, and both seeds pass.

**Tries that failed.** Three drafts of the test passed without the fix: a crash or a dropped message breaks the connection at once. It takes a pause.
