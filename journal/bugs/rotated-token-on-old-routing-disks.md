# A rotated group token worked again though the routing replicas knew that their disks were old

- **Promise:** S8
- **State:** fixed, but for a limit
- **Test:** `StaleRoutingTest.replicasWhoseMarksShowOldDisksLetNoGroupTokenInUntilTheCentreIsBack` and `norDoEmptyReplicasThatHaveCopiedOneOfThem`, which failed before. The two tests after them guard queries.
- **Cost:** An edge that reaches only such replicas gives 503 to every group token. That includes a site that is cut off and starts its one replica on an old disk. Databases' tokens go on.

It was a documented limit, with the reason that old disks look like a power cut. A tester showed that the token also worked where the marks proved the disks old.

**Cause.** A replica's knowledge of its old disk kept it out of rounds, but it still showed accounts as any replica that is merely behind does.

**Fix.** Its view now says that it has gone back, until it has been current, or has caught up with a read quorum whose disks may be whole. An edge learns nothing from such a view. If it gets no other, it stops trusting what it had.

An empty replica says the same until it has recovered. If it could copy only from old disks, it takes their note, or else two empty replicas would vouch for the log of one old one.

| Option | Why not |
|---|---|
| The replica refuses, as if it were down | An edge that hears from nobody goes by its last answer. One that had been idle since before the rotation would still take the token. The test's second case is that edge. |
| Wait for a complete round | After a power cut no replica is sure, so one old disk would stop its site's group tokens until the centre was back. |

**The idle edge.** A tester then emptied all replicas. None answered, and an edge that had been idle since before the rotation went by its last answer, as it does when all are down.

My first idea was to have empty replicas say that they have gone back. That mends the case, and not the cause: the same edge takes the token if the replicas are merely dead. Its answer dated from the account's last query, which can be days ago.
So an edge now asks one question after 2 s without any, and asks again about each cached account that an answer names as changed. If the replica cannot name them, it asks about all, 50 a second.
The tests are `StaleRoutingTest.anIdleEdgeKnowsOfARotationThatEveryReplicaHasLost` and `RenewalsTest.rotationsOfIdleAccountsAreKnownOnceNoReplicaCanBeAsked`, which both failed before. The tester's script now holds on real nodes.

**Left.** Disks that go back with both marks cannot be told from a power cut. A replica that kept its disk but had missed the rotation is believed, as in any partition. An edge that has not yet heard of a rotation when the last replica fails goes by its last answer, since queries must go on. An edge of 0.5.0 ignores the new field.
