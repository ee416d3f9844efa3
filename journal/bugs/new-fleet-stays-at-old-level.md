# A new fleet could stay at its release's oldest level

- **Promise:** A new fleet reaches its newest level with no operator.
- **State:** fixed
- **Test:** `NewFleetTest`
- **Cost:** A new fleet's catalog has one more entry, with a field that release 0.4.0 ignores.

The lead found it in two runs of CI. In one, reduces passed their quota for 90 s, and about 30 repeats did not show it. We first suspected a lost bill.
In the next, four tests of `sync.test.ts` failed, and three repeats passed. All five need a fix that begins at level 5.

**Cause.** The nodes' logs were not kept, so we cannot say which of these three CI met. We had guessed only the first. The simulator showed each.

- `Finalizer` took a fleet for new only while the catalog named no voters, and the first sequencer logs those at once. No later one raised the level.
- A poll that no node answered in time had no obstacles and a newest level of 0, so it passed for a success.
- A poll that met a stopping node was not repeated.

**Fix.** Before the voters, the first sequencer logs the present level with a `founding_level`. Any sequencer that finds that entry polls until every node runs, and then replaces it.
If a node of an older release answers, it replaces the entry with a plain one, so that the later upgrade of that node finalizes nothing. A fleet that 0.4.0 founded has no such entry.

The first fix had `flotilla up` finalize a new cluster, which helped no other fleet. Now `up` only waits for the level.

**That fix made a bug,** which its tester found. Only a sequencer that itself met an older node withdrew the entry. So a fleet that had since gone back to 0.4.0 finalized by itself at its upgrade, and so did its restore.
Each epoch's opening now names its release's newest level, and any older one withdraws the entry. A restore does too. `andOneThatHasHadASequencerOfTheOlderRelease` and `FleetRestoreTest.aRestoredFleetIsNotANewOne` failed before.
