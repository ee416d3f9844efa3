# A replaced region that reached its backup went on confirming writes

- **Promise:** It stops within 4 s of reaching its backup's place
- **State:** fixed
- **Test:** `RegionMarkersTest`
- **Cost:** The sequencer lists the markers once, and puts one for each rehomed shard.

This round's first tester of the operator's tools found it, in a region of two hosts, and after one refused put.

**Cause.** The marker was a side effect of loading a shard, and was tried once. A shard with a copy outside the region is never loaded.

**Fix.** The placement keeps the region that it was taken from, so the debt is stored. The sequencer compares the placements with the markers every second, and warns while it cannot write one.
Marking every era of every shard would have needed no field. But each host lists the markers every 4 s, and a fleet's restore would have made one for each shard.

A host that loads a shard still puts its marker too, since a sequencer of 0.6.0 puts none. That can go when level 6 does.
