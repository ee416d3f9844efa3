# A region that returned during a central outage could not stand in for another

- **Promise:** K1
- **State:** fixed where the regions have enough replicas
- **Test:** `LostRegionsTest.oneOfThreeRegionsMayBeLostAfterAnotherHasReturnedInACentralOutage` and `twoOfThreeRegionsStillOutlastAPowerCut`; for what is left, `soMayOneOfThreeRegionsWithOneReplicaEach`, expected to fail
- **Cost:** While one of three regions is away, the other two can spare fewer replicas.

An independent test of the control plane found it. One of three regions lost its votes, and returned while the control nodes were down. When another region was lost, no sequencer could start.

**Cause.** Only a sequencer gives votes back, and the voters lay in two regions.

**Fix.** The absent third region keeps one vote.

**Left.** It keeps none where a recovery from a power cut would then wait for it, as with one replica in each region. That is the choice of [the second fault](history-second-fault-no-vote.md).
