# A forgotten routing node captured the edge of its site

- **Promise:** S8, O4, O6, O9
- **State:** fixed
- **Test:** `StaleRoutingTest.anEdgeTurnsToTheNextReplicaForRotationsAndRevocations`, `aNodeHearsOfTheFleetFromACurrentReplicaAndThenAsksThatFirst`
- **Cost:** while replicas are out of date, a question about an account or the shards goes to up to three. Not measured.

**Found by** an independent test of fleet operations.

**How it showed.** A dead routing node was forgotten, and then started again beside its edge. Rotated tokens worked at that edge without end, under a clean status.

**Cause.** A node asked only the nearest replica that answered, and took an answer of any age. So it never heard that this replica had been removed.

**Fix.** An answer over 3 s old sends the asker on to the next replica (`RoutingClient.callUntil`). The poll of the shards' places does so each second, and the node then puts all its questions first to the replica that was current.
