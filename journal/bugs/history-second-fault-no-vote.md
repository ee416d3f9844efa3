# A second fault stops a shard while a member has no vote

- **Promise:** B7
- **State:** partly fixed
- **Test:** `HealingTest`, `RandomFaultsTest.staysSafeWhileASequencerHealsSecondFaults`; for a fleet of three nodes, `e2e/known/history-second-fault-no-vote.mjs`, expected to fail
- **Cost:** one of two voters that reboots also needs the third member, or a quorum of routing replicas

An independent test of the fault history showed known bug 4.3: A is down for 25 s and loses its vote, B is killed, and A returns. A and C wait for B. Known bugs 4.5 and 5.9 are the same kind.

**No rule gives both this and F9** (the two that remain outlast a power cut without the lost site), if one old disk must also be survived. [Silent voters](../silent-voters.md) has the three steps that show it.
Three ways round it were thought through again.

| Way | Why not |
|---|---|
| Keep the vote, and note the absence only for recoveries | It is the very case of those three steps: two members then recover without the third, which holds a write with one of them. |
| Let the two go on if the one that returns still has its mark | The loss comes from the *other* two recovering later. They cannot know whether it returned. |
| Have the two record their return in the central store | The store may come back older too (F4), and queries would wait for the centre. |

**The default stays.** This wait needs two failures in a set order, and ends when the second node starts, even on an empty disk. Without the rule, any reboot during a site's
outage would stop its shards until that site returned, or an operator risked the override.

**Fix, where the catalog has a quorum.** The proof above holds only with no witness outside the shard. The routing replicas are one. The sequencer now [heals](../overrides.md#healing-a-second-fault) the shard, and a recovery among two voters asks for the era.
The wait is left in a fleet of three nodes, whose catalog has stopped too, and when the remaining voter has also restarted since the other failed.

Neither can be mended. A control node cannot be the witness of three nodes: the two that lose power must recover during a central outage too, and the three steps then go through unseen.
A voter that has restarted may be on a disk that it had left, which only the absent voter knows.
