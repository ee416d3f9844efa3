# A region that is only cut off serves on after its restore

- **Promise:** Never lose data that was confirmed as saved
- **State:** fixed, but for a limit
- **Test:** `ReplacedRegionTest`, `e2e/src/region-cut-off.test.ts`; for the limit, `ReplacedRegionTest.itStopsWithNoLinkToo`, expected to fail
- **Cost:** A region's restore first watches the backup for 8 s. Each host lists one folder of the store every 4 s.

The review of known bugs named it. The region's hosts confirm writes that the restored databases lack, and those are [only set aside](fork-loser-deleted.md).

**Cause.** Only the sequencer looked for the region. One that had lost just its links to the centre passed for lost, though other sites still sent it queries.

**Fix.** A host of every other site looks for it too, and the restore is refused if any finds it.

After a restore, one link between two routing replicas stops the old side within 5 s, in the simulator. A single link with another kind of node at one end did not within 20 s, since only routing replicas pass eras on.

**The store as a second path.** We first dismissed this, guessing that a region which reaches no other site seldom reaches the store. But a store is often reached by another route than the peers.
The restore is now refused while the region's backup advances, and each load leaves a marker in the region's place. Every host looks for markers, and not only a leader's uploader, because the followers would elect another leader.
A shard that goes on from a copy outside the region loads nothing, and so gets no marker.

**Left, with proof.** A region that reaches neither a peer nor the store has the same disks, clocks and requests whether or not it has been replaced. If it has not, it must serve without the centre for as long as the partition lasts. So it serves in both cases.

| Other ways, on paper | Why not |
|---|---|
| A lease from the rest of the fleet | Every partition that outlasts it would stop a sound region. |
