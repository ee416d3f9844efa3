# Pacing large writes

## The problem

[A follower stayed behind, and changes got 504](bugs/lossy-link-starves-follower.md), when large writes filled a lossy link.
Three real hosts in network namespaces showed both, with 20 ms between them and 0.5% of packets lost each way. Each figure is from one run of 25 s, on a busy machine.

- In the first case, one follower is 2 ms from the leader, and four clients write 200 KB each.
- In the second, both are far, and sixteen clients write 400 KB each. Others create databases, and change the settings of one in the same shard.

| Rule for a large entry | First case: looks at the status that showed a follower behind | Second case: changes that got 504; the slowest |
|---|---|---|
| None | 21 of 24, and still 15 s after the last write | 6 of 25; 2.3 s |
| A follower may lack what it stored in the last 0.5 s | About 17 of 24, and none afterward | 5 of 41; 2.1 s |
| The same with 0.3 s, counting only entries that took no longer than that | 0 of 24 | 8 of 46; 2.3 s |
| And a follower that commits wait for must first empty its queue | 2 of 24 | 0 of 89; 1.1 s |

The last row ran its cases in the other order. Its second case passed 85 large writes, against 91 with no rule.

**The first rule trusted late acknowledgements.** After a stall many come at once, which looked like a fast link. In a simulated trace, one such burst let 2.6 MB in.

**The second drained a queue too slowly.** Every follower with a queue let one entry in for each two that it stored. That share is meant for one that is catching up, so that it does not stop large writes.
We suspect, and did not trace, that it kept the queue from the moment when the loss began for over 10 s. It now applies only to a follower that commits have passed.

## Where the wait is

A commit waits in its object's `CommitStage`, where nobody sees it yet and it can still be refused. So the log's order, its messages and its safety are unchanged, and no level is needed.

| Other ways, on paper | Why not |
|---|---|
| Hold proposals back at the leader | They must keep their order, so small ones would wait there instead. |
| BBR for the log's connections | It [holds small messages up](customers-run.md#bbr-holds-small-messages-up), not every kernel has it, and it does nothing for a link that is really narrow. |
| Several connections | That raises the rate at which the same thing happens. |

## Why it was taken back

The code is in commit 8e3ea12e. An independent tester gave one follower syncs of 500 ms, beside two sound members. An insert of 24 MB then got 504 after 34 s, and a one-row insert beside it `SQLITE_BUSY` after 30 s. On 0.4.0 they take 1.6 and 0.7 s.

The pacing took slow acknowledgements for a narrow link, and put no bound on a commit's whole wait, during which the commit holds the write lock. A slow disk is a more common fault than steady loss, so the old bug is the lesser one.
