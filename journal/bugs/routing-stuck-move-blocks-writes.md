# A move whose target was out of reach got its account's writes blocked

- **Promise:** B7, F5, C29, C30
- **State:** fixed
- **Test:** `HistoryTest.aMoveWhoseTargetIsSilentIsCalledOffBeforeItBlocksWrites`
- **Cost:** a move during which an account's history reaches twice its bound is called off, where it used to go on while writes were refused.

**Found by** an independent test of routing.

**How it showed.** A move's target was cut off, or the centre was down. The source held all history for the move, and at twice the bound every write got `BLOCKED`.

**Cause.** Only the target gave up, and only through the sequencer.

**Fix.** Where held history would block writes, the source logs the bar itself (`HistoryFloors.callOffMove`). The target learns of it at its next pull, and reports it. Until then the catalog still shows the move, which harms nothing.

**Considered and dropped.** A time-out at the source. A new leader has no list of the databases that are leaving, and a copy that outlasts a long outage of its own shard would be thrown away.
