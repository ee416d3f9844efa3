# On a lossy link, large writes left a follower behind, and changes got 504

- **Promise:** C5
- **State:** fixed, but for a limit
- **Test:** `NarrowLinkTest`, `CongestionControlTest.aConnectionHasBbrOnlyWhileLossHoldsItBack`, `e2e/src/bad-links.alone.ts`
- **Cost:** while any follower's link is full, a database that keeps making commits of 8 KiB or more is slowed, by up to 5 s a request. Each connection between nodes makes one more system call for each 64 KiB that it sends

The tester of [the last check](../last-check.md) found it. With 0.5% loss and 20 ms, a TCP connection carried about 1.3 MB a second.

**Cause.** Reno takes each loss for congestion. And only commits held writers back: a near follower let the log grow faster than the far one could take it, and each database could put 2 MiB in the log, behind which every small entry waited.

**First fix.** [Pacing large entries](../pacing-large-writes.md) at the followers' speed mended this, and was taken back, since one follower's slow disk then made writes fail.

**Second fix.** The [second design](../pacing-large-writes.md#the-second-design) paces by what a follower has received, and only by the links that a commit needs. Changes were then in time, but the other follower stayed behind.

**Third fix.** A connection that loss holds back [takes BBR](../pacing-large-writes.md#bbr-while-packets-are-lost), and writers [wait for the other follower](../pacing-large-writes.md#waiting-for-every-follower-within-a-bound) while they have time to spare.
Both of the outside checker's programs now pass under loss, with their large writes.

**The limit.** Clients that offer more than a link can carry, whatever is answered, still leave its follower behind. And where a narrow link's own queue overflows, TCP can stall for long enough to give a change 504.

The test with all of the leader's links narrow then failed now and then, for [another cause](narrow-link-seems-wide.md).
