# A leader's drain waited for good, and the status said nothing

- **Promise:** O4, O9, F21
- **State:** fixed
- **Test:** `FullDisksTest.aLeaderIsDrainedToAnotherSiteIfItsNeighbourLacksRoom`
- **Cost:** none

An independent test of the core found it in [the fix for overfilled hosts](ledger-replica-overfills-host.md). The choice of a leader ignored room, so each review chose the same full neighbour, and was then refused.
It now passes over hosts that do not fit, as the choice of a follower did.
