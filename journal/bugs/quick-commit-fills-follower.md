# A quick, large commit went on after it had filled a follower's disk

- **Promise:** O20
- **State:** fixed
- **Test:** `SpilledCommitTest.evenIfItEndsBeforeTheNextHeartbeat`
- **Cost:** a follower applies its entries early once in each 4 MiB of log. Not timed

A developer's change to the checkpoints made this test fail. It was given a slower network, and the lead developer kept the old timing as an expected failure.

**Cause.** We had blamed the heartbeat that tells of the disk, and were wrong. A host tells of its disk by itself, and looks at it after every 8 MiB that it applies.
But a follower let its entries gather until the next heartbeat, unless they filled its memory, and entries that are spilled to the tables take none. In the test's trace, the leader applied 12,031 pages in 70 ms and the follower none, so the follower never looked.
The change to the checkpoints only moved the commit between two heartbeats.

**Fix.** A follower lets no more than one segment of its log gather, which is 4 MiB.
