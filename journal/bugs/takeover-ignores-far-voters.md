# One crash during a change of voters left the fleet with no sequencer for good

- **Promise:** A standby takes over from a sequencer that fails.
- **State:** fixed
- **Test:** `VotersTest.aSequencerWaitsForFarVotersOnceTheStoreShowsAChangeThatNeedsThem`
- **Cost:** None.

The simulator's seed 115876 found it. The sequencer crashed after it had stored a change of the catalog's voters, and before any site had that.
Every node was then healthy, and 700 takeovers in a row failed with "too few routing replicas promised this epoch". Queries went on, and nothing could be created or deleted.

**Cause.** A takeover fences the voters, and goes on once the nearest quorum has answered. It then reads the store, finds the new voters, and fences those that it has not asked yet.
Here it had asked them all, so it waited for nobody, and gave up while the answers from another region were on their way. The store was always nearer than that region, so each try ended alike.

**Fix.** It waits until enough have promised, or no answer to any of its polls can still come.
