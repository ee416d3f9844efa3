# A second routing node in one of three sites made that site's loss stop all changes

- **Promise:** F8, F9, O4
- **State:** fixed
- **Test:** `VotersTest.aSecondReplicaInOneOfThreeSitesDoesNotMakeThatSiteIndispensable`, `thatReplicaTakesTheVoteOfItsNeighbourWhenThatIsAway`, `QuorumsTest`
- **Cost:** none

**Found by** an independent test of fleet operations.

**How it showed.** With replicas 2, 1 and 1, the loss of the first site left no sequencer, and the site could not be drained.

**Cause.** Every active replica was made a voter. Three of the four were needed, and only two were elsewhere.

**Fix.** With three or more sites, the voters are chosen to outlast any one (`Quorums.outlastingAnySite`). An extra replica stays a nominee, and takes the vote of one in its site that is away.
