# A clean stop of the leader ended streams with stored SQL

- **Promise:** D18, D20, X5
- **State:** fixed
- **Test:** `StreamHandoffTest.aLeaderThatIsStoppedWaitsForATransactionAndPassesStoredSqlOn`
- **Cost:** a stop takes a second longer if a transaction stays open, and up to 3.5 s longer for a request that is half done

Found by an independent test of streams. After SIGTERM to the leader, a stream with stored SQL got `STREAM_EXPIRED` at another edge.

**Cause.** A leader that was being stopped counted as urgent, like a damaged one, and skipped the preparation of its hand-over.

**Fix.** A sound leader prepares for up to 3.5 s, and the stop waits for that. A stop also ends the pause after a hand-over that was given up, which could outlast the stop's own wait.

A script that is still half done after those 3.5 s gets 504. A drain before the stop waits for it.
