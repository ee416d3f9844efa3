# A node that was cut off from the ledger served a suspended organization

- **Promise:** Q9
- **State:** fixed, but for a limit
- **Test:** `SuspendedAccountTest.aLeaderRefusesItsTokensAnExportOrARestoreButNotTheOperator` and `aRegionThatReachesOnlyTheCentreHearsOfItAndOfItsEnd`, `anEdgeThatKnowsOfItSendsNoQueryToALeaderThatDoesNot`, `andHearsOfAnEndThatCameWhileItsRoutingReplicasWereRestarting`; for the limit, `aLeaderThatIsCutOffFromTheLedgerRefusesToo`, expected to fail
- **Cost:** A grant and a relay's news each have one more field, which release 0.4.0 ignores.

A review of the manual found it.

**Cause.** A database's leader checked the suspension for queries. For exports, restores in place and listeners, only the edge did.

**Fix.** The leader checks those too. The operator's grants name no token, and pass.

**A second fix.** The news came only from the ledger. A region that had lost its link to the ledger's region, but not to the centre, went on serving though its own routing replicas held the suspension.
A relay that has not heard from a ledger shard for 1.5 s now passes on what the catalog has said since (`SuspensionNotices`). A notice only ever adds a suspension, or ends one that a notice had added, and the ledger's word replaces it.

**A third fix.** Notices are kept in memory, and the tester of the operator's tools showed that the organization wrote again once the region's nodes had restarted together.
A routing replica now reads all accounts once after its start, off the loop, and tells its relay of the suspended ones. It waits until it has been current, or it could revive a suspension that ended while it was down.
`andHearsOfItAgainAfterAllItsNodesHaveRestarted` failed before. Storing notices at the host was set aside, since a restarted relay would not pass their end on.

**A fourth fix.** The edge's fast path checked for a deleted account, and not for a suspended one. An edge that knew of a suspension had a write confirmed by a host that did not. Both paths now share one check.

**A fifth fix.** A suspension that had ended stayed in force in a region that was cut off from the ledger, if the end came while its relay was restarting. The relay dropped an end of which it had no earlier notice, and its hosts kept theirs.
Keeping every end would mean keeping every account's entry, and would still miss one that the relay had published just before its crash. So a node now names the notices that it holds in each question, and the relay looks them up in its catalog.

**The limit.** A host may get no message that was sent after the suspension, from the ledger, the centre or anyone who has heard of them. All that it sees is then the same as if they were down and nobody had been suspended.
In that case it must serve, since no query may depend on the centre or on another region. So it serves in both.
