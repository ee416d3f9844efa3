# A drain put two members in one site for want of room

- **Promise:** O7, F8, F9
- **State:** fixed
- **Test:** `FullDisksTest.aDrainWaitsForRoomRatherThanPutTwoMembersInOneSite`
- **Cost:** Such a drain waits, and the status says so.

An independent test of the core found it. The drained host's neighbour lacked room, so the replica went to a site that had one, and that site's loss then stopped the shard.

**Cause.** The placer waited only for silent hosts, and passed over a present one that did not fit.

**Fix.** While the leaver is up, it waits for those too. A lost copy is still made again in a shared site, since three copies in two sites are safer than two.
