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

## The second design

The wait is in the same place, and three things differ.

- An entry leaves the queue once the follower has received it. Heartbeats' replies already said so, so no message changes. A follower whose whole window waits for its disk is not waited for.
- The queue belongs to the link, since all shards of two hosts share one connection. Its window is what the link lately carried in a quarter of a second and two round trips.
- A request that is 5 s old waits only for a quorum's links, which its commit needs anyway.

Both cases ran again on real processes, once each for 25 s, on a busy machine. So did the slow disk, with four inserts of 24 MB.

| Case | 0.4.0 | Now |
|---|---|---|
| Both followers far: changes that failed | 45 of 45 | 0 of 66; the slowest took 1.7 s |
| The slowest small write beside them | 5.4 s | 1.2 s |
| Large writes that passed | 94 | 85 |
| Looks at the status that were not clean | 21 of 24 | 2 of 24 |
| One follower near: looks that were not clean | 21 of 24 | 0 of 25 |
| Large writes that passed | 4,051 | 150 |
| 24 MB beside a follower whose syncs take 500 ms | 0.3 to 0.6 s | 0.3 to 0.6 s |
| 24 MB beside a dead follower | 0.2 to 0.3 s | 0.3 to 0.7 s |
| 24 MB with nothing broken | 0.3 to 0.4 s | 0.5 to 0.6 s |

The last three rows of the new build had unit tests on their cores, and those of 0.4.0 did not. The window shrinks only once an entry has come late, so the first burst after a link turns lossy still queues.

## The outside checker under loss

Both of its programs ran with their large writes, with seed 1, 0.5% loss, and 12 to 20 ms between sites. Each ran once, on four shared cores.

| Run | Result |
|---|---|
| The high rate's, at 300 queries a second | Of 194,064 operations, two broke a rule. All 5,644 changes were in time, and no answer was wrong. Two writes got `SQLITE_BUSY` after 32 s, behind two commits of 17 MB that came within a second to one database. |
| The same on 0.4.0 | It held, in 128,176 operations. Its longest wait was 11 s, against 33 s. The seed does not fix when those large commits come. |
| The many rules', with eight workloads | **Not judged.** Five minutes after its first fault, the two hosts of the slowest link were still behind each other, and we stopped it. |
| The same, with uploads, restores and moves taking turns too | Still not clean after about 160 s. That prototype was dropped. |

The first program offers 1.5 MB a second whatever is answered, and the slowest link carried about 1 MB. Alone on such links, a commit of 17 MB takes 11.2 to 12.2 s, against 9.9 to 11.2 s on 0.4.0.

We guessed that copies filled the link in the third run, and the fourth speaks against that. Commits under 32 KiB are the next suspect: in the simulator they alone leave a follower behind.
Large entries also keep half of a full link, which is too much if unpaced ones take the other half. Neither was traced in the real run.

## Waiting only for a quorum

All the runs above waited for every follower. An independent tester then gave one follower 1% loss at 40 ms, beside two sound members. Of 16 transactions of 2 MB on one database, 10 got `SQLITE_BUSY`, where 0.4.0 serves all in a second.
Each `COMMIT` was a new request, and held the write lock for its own 5 s. That is the first design's mistake again: a commit must not hold the lock for a follower that it does not need.

So an entry now waits only for a quorum's links, and the share for catching up is gone. Other shards may keep such a link full, so the first in line goes after a second in any case.

The tester's 16 transactions now take 0.9 s, and `NarrowLinkTest.noWriterWaitsForSuchAFollower` holds that. With both followers far, all 43 changes succeeded, the slowest in 2.0 s.
With one near, 4,034 large writes passed, and the far one was behind in 21 of 24 looks, as on 0.4.0. The outside checker was not run again.
To slow writers for such a follower, the wait would have to come before they take the lock.

## BBR while packets are lost

We had set BBR aside on paper, since it holds small messages up. But Linux lets a live connection change its algorithm. So a connection now takes BBR when its window is full and it has resent a packet, and gives it up 5 s after the last loss.

The first form took any loss for that. It also chose BBR on a link of 10 Mbit/s whose queue overflowed, where that only adds to the loss. So a loss now counts only while the round trip is under twice its least.

| 25 s at 0.5% and 20 ms, one run each | Waiting only for a quorum | With this section and the next |
|---|---|---|
| Both followers far: large writes that passed | 85, before that section | 2,579 |
| The slowest change | 2.0 s | 0.7 s |
| One follower near: large writes that passed | 4,034 | 4,771 |
| Looks at the status that showed a follower behind | 21 of 24 | 0 of 24 |

Both programs of the outside checker then ran for 200 s with seed 1, 0.5% loss, 12 to 20 ms and their large writes, on the first form. Neither broke a rule: 201,746 operations at the high rate, and 99,852 requests under 183 rules.

Several connections for the log would work on a kernel without BBR too. They were not built: they need a new protocol to keep the entries' order, and eight would still carry only about 10 MB a second.

## Waiting for every follower, within a bound

That wait need not come before the lock after all. It failed writes because each holder of the lock waited for 5 s of its own. Now a commit stops waiting once *any* request in its database's queue is 5 s old, so the waits do not add up.
It also stops at a hand-over, and at a sixth of a shorter `request_millis`. It is a database's next commit that pays for the last, at 32 KiB a second at worst, so a lone large write does not wait.

With a bound of 3.75 s, sixteen simulated writers ran out of time together, and took 30 s to fall into step. With 5 s that takes under 10.

The tester's script ran again, with one follower on a link of 8 Mbit/s, which BBR cannot widen. No request failed, and a clean stop gave no 504.

| Case | Median; slowest |
|---|---|
| One insert of 4 MB | 0.4 s |
| 16 transactions of 2 MB on one database | 5.3 s; 10.7 s |
| Eight databases that keep writing 1 MB | 5.2 s; 5.2 s |
| Another that keeps writing 40 KB | 1.1 s; 1.2 s |
| Another that writes 10 bytes | 13 ms; 230 ms |

With *all* links at 10 Mbit/s and a queue of 250 ms, sixteen writers of 400 KB still gave 2 to 5 of about 33 changes a 504, in three runs. The code before gave 7 of 28.
One entry is larger than that queue, so we suspect TCP's timeouts. A window of one round trip less gave 1 of 39 and 7 of 34, and was not kept.

## A follower that returns

An outside checker saw writes wait 3.4 to 5.3 s in the 20 s after a killed node had returned, on busy cores with no loss. What that follower had missed filled its link, and a full link made every steady writer of 8 KiB wait out its 5 s.
That wait is meant for a follower that writes would otherwise leave behind for good.

| Rule | Outcome |
|---|---|
| Wait only once any follower has lost ground for some seconds | On paper. In `NarrowLinkTest` it would be 11 MB behind by then, and need 20 s to recover. |
| Never wait for a follower that has been away | On paper. Over a narrow link it would never get its vote back. |
| Judge by the bytes that it lacks | On paper. The log knows them only to a segment of 4 MiB. |
| Spare the writers while its laps get shorter (`Comeback`) | Chosen. It needs no sizes, and ends by itself a few seconds after the follower has caught up. |

The mark is on the link, since one shard's backlog fills it for all. In the simulator, with a link of 1 MB a second and an absence of 10 s, the slowest write now takes under 200 ms.
