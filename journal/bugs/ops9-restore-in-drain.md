# A shard that lost its three disks during a drain could be neither restored nor overridden

- **Promise:** O24, O25, O31
- **State:** fixed
- **Test:** OverrideInDrainTest, OverrideInMoveTest.theLearnerHasTheOnlyCopy
- **Cost:** none

An independent test of the operator's tools emptied a shard's three members while a joining host had a copy but no vote. `shard restore N` and
`shard override N` both said "a member of shard N has a copy of it", and the shard had no leader for good.

The edge asked only the members, found them empty, and had the shard founded anew. The sequencer asked the wanted members too, and rightly refused.

Both commands now ask the wanted members. The override [goes on from the joiner's copy](ops9-override-skips-joiner.md). The restore still refuses, as it does
for any copy, but names the host and points to the override. `shard restore` with no numbers still takes only the shards that have no copy.

The script failed before the fix, and holds with it.
