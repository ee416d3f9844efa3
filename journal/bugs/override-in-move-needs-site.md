# After an override during a move, the loss of one site stopped the shard

- **Promise:** F8, B7
- **State:** fixed
- **Test:** `OverrideStepsTest.anHeirThatWasJoiningMayFailTogetherWithTheLeaverInItsSite`
- **Cost:** none

The simulator's seed 152289 showed it.

**Cause.** An heir that was still joining became a fourth voter, in the leaver's site. A quorum was then three of four, and that site had two.

**Fix.** The era's first membership names the two stayers, which are a quorum by themselves, as in any move within a site.
