# Two overrides of one shard shared an era, and a returning member undid acknowledged writes

- **Promise:** O24, B5, B8, B9
- **State:** fixed
- **Test:** `OverrideErasTest`, `OverrideReachTest.aSecondOverrideIsInALaterEraThoughTheClocksHaveGoneBack`
- **Cost:** an override needs a sequencer, and two catalog entries

An independent test of the core overrode a shard from one member's copy, and later from another's that had been away. When the first member returned,
reads went back to its history under a clean status. If that history had had more elections, the two other hosts stopped instead.

**Cause.** An override took the era after the highest that it heard of. Both histories were so in era 1, where equal terms and indexes pass for equal entries.
For the same reason, a member of a shard that had been founded anew always beat a later override from an older disk.

**Fix.** An override takes at least the era of its host's clock, as founding anew does (`Shards.nextEra`). A restore of a shard, and so of a fleet, already did.
The backup orders histories by term, and needed no change. Eras that 923f892 stored are small or come from the same clock, so the next is above them.

Clocks may go back, so the placer also notes each leader's era in the shard's placement, at the next host poll. An override or a founding anew goes above that.

**What that left open.** If the catalog has not heard of the first era, or the edge has only an older placement, the order rests on the clocks alone.
To close that, the sequencer would have to give out each era, and no override could then be made while the centre is down.

**Closed.** Now [the sequencer decides each override](../overrides.md), and publishes its era before any member acts.
