# One failed question to an edge dropped all of its waiting requests

- **Promise:** D9
- **State:** fixed
- **Test:** `StillWantedTest.aSilentEdgesWriteWaitsAndCommitsOnlyOnceItAnswers`, and the two after it
- **Cost:** a write whose edge has just been paused or cut off can keep its database's lock until the question fails, for up to 2 s. If it is a part of a script or a transaction's `COMMIT`, that is up to 8 s.

**Found by** an independent tester, through [the race at the edge](edge-race-on-pooled-query.md). One exception there failed up to 696 requests of several tenants, and tore a script.

**Cause.** A host took a question that had failed or timed out for an empty answer, which means that nobody waits. A follower that passed the question on did the same.

**Fix.** The host asks again, commits nothing of those requests meanwhile, and drops them after 8 s of silence. A follower lists the attempts for which it got no answer. See [the design](../still-wanted.md).
