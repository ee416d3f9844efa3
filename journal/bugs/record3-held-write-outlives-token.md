# A write that waited at a hand-over outlived its token and its client

- **Promise:** S8, D30, F21
- **State:** fixed
- **Test:** `StreamHandoffTest.aWriteThatWasHeldBackRunsOnlyIfItsEdgeStillAwaitsIt`
- **Cost:** one round trip to its edge for a request that has waited over 50 ms before its database

Found by an independent test of [an earlier fix](tenant-waiting-write-outlives-rotation.md). Two writes waited at a drain's gate, and were applied 8 s after one's token was rotated and the other's client had hung up.

**Cause.** A host asked edges only about requests that had reached their database. One that waited at a hand-over, at a move, for the feed or for the request that it repeats ran at once when its wait ended.

**Fix.** After any such wait of over 50 ms, the host asks the edge before it runs the request. If the edge cannot be reached, the request is sent back, and the edge checks it as it sends it again.

The script needs a neighbour to be held for seconds, which [no longer happens](record3-handover-stalls-shard.md). So its passing does not show this fix, and only the test does.
