# The status was clean for a moment while every shard had two members in one site

- **Promise:** O9
- **State:** fixed
- **Test:** `PlacementTest.crowdedShardsAreNamedBeforeThePlacerHearsThatTheSiteIsBack`
- **Cost:** none

An independent test of the core brought a site back from a long outage, and killed another at the first clean status. 13 of 27 shards stopped.

**Cause.** The placer named crowded shards only once a host of a further site had answered its host poll. The edge asks the nodes itself, and knew up to 2 s sooner that they were back.

**Fix.** A silent host counts as offering its site, so the status names the crowding all through the outage.
