# A rate limit stopped a new libSQL replica for good, and made a committed write throw

- **Promise:** E1, E7
- **State:** fixed
- **Test:** "gives a generation whatever the rate limit" and "do not throw for a rate limit" in `e2e/src/sync.test.ts`
- **Cost:** up to five calls of a sync for each query pass the limits uncounted, and 40 can be saved up. Their pages count as egress.

**Found by** an independent test of clients, and a review of the manual. A replica whose first call got 429 never synced, even after it was opened again. And a write threw a quota's error after it had committed.

**Cause.** If `info` fails, libSQL turns to its gRPC protocol for good. It also syncs after each statement, and throws that sync's error in place of the statement's result.

**Fix.** The edge answers `info` in spite of a 429 or a 5xx, since it only draws a number. Each query that an object lets in earns one sync, which `SyncPlanner` draws on only when a limit would refuse it.
That credit is in the leader's memory, so a failover or a move lost it, and other replicas' syncs could use it up.
So `SyncsAfterCommits` also lets each known replica sync once after each commit, for two minutes. The test is "are followed by a sync whatever other replicas have used".
