# A rotated group token worked at a cut-off edge for as long as the partition lasted

- **Promise:** S8
- **State:** fixed, but for a limit
- **Test:** `StaleRoutingTest.anEdgeThatReachesOnlyAHostHearsOfARotationThroughIt`
- **Cost:** An edge with no current replica calls the hosts that it has used, and six more, once a second. A query of an account that was idle can wait 1 s for that. The fix needs level 5.

It was a documented limit. On real processes, an edge that reached every host but no current routing replica confirmed all writes of the rotated token.

**Cause.** Only edges check a group's rotation, and they asked only routing replicas.

**Fix.** Such an edge asks through a host, which passes the question on to its own replicas.

The database's leader could have checked the rotation instead. Every host would then keep every account's groups, and seven places that check a grant would need them.

**Left.** If the hosts are cut off with the edge, no node there can know of the rotation, and refusing would make queries depend on the centre.
If the only host that is in touch is a far one that the edge has never used, the token works until the edge's next question, which comes about a second after its first query there.
A suspension is checked by the leader for queries, but only by the edge for exports.
