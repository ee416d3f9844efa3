# Under heavy packet loss, a failover between distant sites can take over 4 s

- **Promise:** F8
- **State:** open
- **Test:** `DistantElectionTest.aFailoverEndsWithinFourSecondsThoughPacketsAreLostRepeatedly`, expected to fail
- **Cost:** none

An independent tester's script kills leaders of sites that are 150 ms apart and lose 5% of their packets. It had held since [the elections were changed](../distant-elections.md), and then broke twice on a busy machine.

We suspected a regression, and ran it three times on each build, side by side.

| Build | Kills | Over 4 s | The slowest |
|---|---|---|---|
| 0.4.0 | 40 | 1 | 5.4 s, with two elections |
| 933b560f | 38 | 1 | Just over 4.0 s, with one |

So it is not new. The reads waited, and none failed. Those runs were not traced.

In the simulator, with TCP's resends at that distance and loss, 1 of 1,000 kills took over 4 s until the next commit. TCP doubles its wait with each loss of a packet, and all that the two survivors say waits behind it.
One packet that was lost three times made a failover take 3.5 s. The test adds another that is lost twice, so it needs no luck.

No time-out of ours can shorten that wait, and no bound holds for every run of losses. Sending each vote over several connections would make it rarer. That was not tried.
