# After a pause, a revoked API token worked again

- **Promise:** S9, S10
- **State:** fixed
- **Test:** `StaleRoutingTest.aHeartbeatFromBeforeAPauseMakesNoReplicaCurrent`, `norDoesASequencerThatHasBeenReplaced`, `anEdgeThatFindsItsPeersAMomentLateDoesNotGoByAnOldAnswer`
- **Cost:** each replica calls the sequencer about once a second, and history expires up to 2.5 s later. Not measured.

**Found by** an independent test of routing.

**How it showed.** A node was paused across a revocation. When it woke, the token worked there for a second, or for 30 s if it was also cut off.

**Cause.** A replica counted as current for a second after it had *read* an append. One from before the pause was still in its socket.

**Fix.** The age counts from a question of the replica's own (`Freshness`). The sequencer answers where the published log ended, once a write quorum has confirmed that it leads; a round serves without it. The edge's cache had the same flaw, as it dated an answer by its arrival. It now dates it by the question, asks again if it stood still meanwhile, and gives its links 1.5 s to return before it falls back on old knowledge of a group.

**Considered and dropped.**
- The sequencer echoes the replica's last reply. A sequencer that was paused and replaced would still vouch for an old log.
- Rounds alone. They need 70 of 80 replicas, and their cost grows with the square of the fleet.
