# A planned handover of the sequencer refuses creates where the sites are far away

- **Promise:** none listed; known bug 5.15
- **State:** fixed, for round trips of up to 250 ms
- **Test:** `SequencerHandoverTest.theVacancyIsShorterThanAnEdgesSearchWhereTheSitesAreFarAway`, `DistantCentreTest.aPlannedHandoverFailsNoCreateOrDelete`
- **Cost:** none

Known from the simulator. A create waits for a sequencer for 1.8 s of its 3 s, and then gets 503, with nothing changed. The vacancy was about six round trips to the sites: the old sequencer's
open calls, the standby's poll and its reading, the fence, the last entries, and the first entry of the new epoch.

**A try that failed.** The standby skipped its poll when the node that resigned was the one that the sites had last named. Ten simulated stops under creates, at each distance:

| Round trip | Vacancy | Without the poll |
|---|---|---|
| 150 ms | 0.99 to 1.21 s | 0.92 to 1.09 s |
| 250 ms | 1.64 to 1.99 s | 1.43 to 1.96 s |
| 500 ms | 2.64 to 3.38 s | 2.51 to 3.17 s |

The worst case hardly moved, so the change was dropped.

**The fix.** The old sequencer gives its log to the new one, which holds calls meanwhile. [The round trips of a create](../create-round-trips.md#a-planned-handover) has the steps and the figures.
Sending the fence with the first entry would spare one more round trip. That changes the argument for the catalog's safety, and was not tried.
