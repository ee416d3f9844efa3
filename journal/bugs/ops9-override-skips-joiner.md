# With two disks lost during a drain, the override ignored the joining host's copy

- **Promise:** O24
- **State:** fixed
- **Test:** OverrideInMoveTest, OverrideInDrainTest
- **Cost:** one new field in a member's status. A host of an earlier release does not set it, so its copy counts only if it votes, as before.

An independent test of the operator's tools drained a dead host `c`, emptied `a` and `b` while the successor `d` had a copy but no vote, and started `c`
with its disk. The override got 409 for good, or went on from `c`'s stale copy and lost writes that `d` held.

There were three causes.

1. The edge ordered only the placement's members, and not the wanted ones.
2. Ordering `d` too was not enough: the override counted only voters' logs, and only a voter could stand. If `c` still had its vote, it won.
3. If `c` had been away for long enough to lose its vote, the drain had removed it. The override made it learn that, and it deleted its copy,
   even when `d` had only a log and that copy was the last.

The edge now orders the wanted members too. Replicas that have the order probe the learners, and whoever probes them, and count each sound copy whose holder has the order.
The holder of the best is the *heir* (`Raft.isHeir`). It stands even with no vote, which is safe in Raft since only voters count toward its quorums, and as leader it promotes itself.
If the best copy is a removed member's, the others go back to that member's membership, provided that it has all of today's voters. Otherwise some could go on apart from it.
The heir is not stored. If it restarts before it has led, the shard waits, and the override can be repeated.

Until a leading learner has its vote, a voter that recovers does not wait for its answer. That matters only if a further disk is lost in that time, which is while the voters are being refilled.

13 of the first 16 cases of `OverrideInMoveTest` failed before the fix, and the other three guard what worked. With the disks lost at a random step of the move, 400 seeds pass, of which the test keeps 50.
The script failed before the fix, and holds with it.

That code has since been deleted. Now [the sequencer decides each override](../overrides.md), and the heir makes itself a voter in an entry of its log.
