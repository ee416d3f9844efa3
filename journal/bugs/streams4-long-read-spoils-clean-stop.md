# One tenant's long read made a clean stop end its neighbours' streams

- **Promise:** D18, D20, S15
- **State:** fixed
- **Test:** `StreamHandoffTest.aLongRequestCostsNoNeighbourItsStreamsWhenTheLeaderIsStopped`
- **Cost:** such a stop holds the shard's streams twice, for up to 1.5 s each time

An independent test of [streams at a clean stop](streams-clean-stop-stored-sql.md) found it. With a read of 10 s on an open stream, SIGTERM cost another account its streams with stored SQL and its open transaction.

**Cause.** The read counts as half done, so the preparation waited for it, and did not know that the leader would go after 3.5 s.

**Fix.** It knows how long is left. At 1.5 s it holds the shard and gives transactions their second. It then sends back the requests that have left no trace, however long they have run, and sends the streams on.

**Set aside.** Not counting reads as half done would leave the same bug for a long script, and have a drain run a long read again with too little time.
