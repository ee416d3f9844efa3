# After a pause, a revoked API token worked again

- **Promise:** S9, S10
- **State:** fixed
- **Test:** `StaleRoutingTest.aHeartbeatFromBeforeAPauseMakesNoReplicaCurrent`, `aSequencerThatHasBeenReplacedMakesNoReplicaCurrent`, `anEdgeThatFindsItsPeersAMomentLateDoesNotGoByAnOldAnswer`
- **Cost:** a few bytes in the feed's messages, and history expires about a second later. Not measured.

**Found by** an independent test of routing.

**How it showed.** A node was paused across a revocation. When it woke, the token worked there for a second, or for 30 s if it was also cut off.

**Cause.** A replica counted as current for a second after it had *read* an append. One from before the pause was still in its socket.

**Fix.** The age counts from a time of the replica's own (`Freshness`). It dates its replies to the feed, and the sequencer gives a date back once a write quorum has answered later messages; a round serves without it. The edge's cache had the same flaw, as it dated an answer by its arrival. It now dates it by the question, asks again if it stood still meanwhile, and gives its links 1.5 s to return before it falls back on old knowledge of a group.

**Considered and dropped.**
- Each replica asks the sequencer once a second. That was right, but the end-to-end test that an idle or cold fleet makes no call to the centre failed.
- The sequencer echoes the replica's last reply at once. A sequencer that was paused and replaced would still vouch for an old log.
- Rounds alone. They need 70 of 80 replicas, and their cost grows with the square of the fleet.
