# Five failures that nobody had explained

Each was seen once or twice on an earlier build, and its logs are gone. The new runs used five real processes on four shared cores, at 82d6b3f6.

| What was seen | What was done | Verdict |
|---|---|---|
| A follower died with no log, once in 44 runs in which 100 keyed repeats waited for an answer of 30 MB. | 46 such rounds on one cluster, with each node's exit status and output kept | No node died. The cause is unknown. The old script kept neither, so it could not tell a crash from another process's signal. |
| Every query got "no leader within reach" [for 200 s](bugs/edge-one-way-cut-drops-queries.md) after a one-way cut. | Twelve cuts of a host's port, each host in turn, with a write at every edge 10 s into each | All 36 writes succeeded. [A missed detour](bugs/no-detour-by-third-member.md) gave the same message for as long as a cut lasted, and is fixed. Nothing shows that it was this failure. |
| [Soak 151603](customers-run.md#soaks-beside-it) failed twice, and seemed not to have run with its fix. | The journal was read, and the soak was not repeated. | It had run: it [failed a third time, and passed](slowest-percent-of-a-fleet.md) after a second fix. The first run's three 504s still have no proven cause. |
| About 40 management calls failed in a [rolling upgrade](rolling-upgrades.md). | 15 clean restarts of one build, one node at a time, each awaiting the status's advice and `/ready`. Calls went to the other edges meanwhile. | All 3,487 creates, changes and deletes succeeded. The old run restarted a host and a control node at once, and did not wait for `/ready`. That case is still not judged. |
| Two reads took 11 and 16 s. Nodes stalled for up to 4.4 s. A move was not called off. | The journal was read, and nothing was run. | The reads were [exports that crossed the world twice](slowest-percent-of-a-fleet.md), which explains about 5 s. The stalls came on cores that were 80 to 100% busy. Neither they nor the move are explained. |
