# A region that is only cut off serves on after its restore

- **Promise:** Never lose data that was confirmed as saved
- **State:** partly fixed
- **Test:** `ReplacedRegionTest`; for what is left, `itStopsWithNoLinkToo`, expected to fail
- **Cost:** Each call of a region's restore takes about a second longer.

The review of known bugs named it. The region's hosts confirm writes that the restored databases lack, and those are [only set aside](fork-loser-deleted.md).

**Cause.** Only the sequencer looked for the region. One that had lost just its links to the centre passed for lost, though other sites still sent it queries.

**Fix.** A host of every other site looks for it too, and the restore is refused if any finds it.

After a restore, one link between two routing replicas stops the old side within 5 s, in the simulator. A single link with another kind of node at one end did not within 20 s, since only routing replicas pass eras on.

**Left, with proof.** A region that no message reaches has the same disks, clocks and requests whether or not it has been replaced. If it has not, it must serve without the centre for as long as the partition lasts. So it serves in both cases.

| Other ways, on paper | Why not |
|---|---|
| A lease from the rest of the fleet | Every partition that outlasts it would stop a sound region. |
| A note in the region's backup | The restore has read that store, and the region may still write to it. But a region that reaches no other site seldom reaches a store that they can read. |
