# An edge stuck to a stale replica, and refused databases on newer shards

- **Promise:** B7, B4
- **State:** fixed
- **Test:** `StaleRoutingTest.aNodeHearsOfTheFleetFromACurrentReplicaAndThenAsksThatFirst`
- **Cost:** not measured

**Found by** an independent test of routing.

**How it showed.** A replica was cut off from all but its own site. Its edge, which reached everything, answered "no site within reach knows shard 1012".

**Cause and fix.** As for [the forgotten replica](fleet-forgotten-replica.md). Besides, a search for a shard took an incomplete round as the last word. It now goes on to the next replica until the shard is found or a round is complete.
