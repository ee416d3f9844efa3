# A rate limit refused the sync after a replica's BEGIN, and its later writes were lost

- **Promise:** libSQL's own syncs pass whenever their statement did
- **State:** fixed
- **Test:** `SyncsAfterStatementsTest`
- **Cost:** While a database is awake, no limit refuses a known replica's first five calls for a version, or a poll that brings nothing.

**Found by** a tester of the clients. Six replicas polled a database that had a rate limit. A seventh's `BEGIN` passed, the sync after it got 429, and three plain writes then succeeded and were lost.

**Cause.** The client throws a sync's error as its statement's, and does not roll back after a `BEGIN` that threw. The calls that a statement earned were one count for the whole database, so any poll used them up. Each replica's own allowance lasted only two minutes from a commit, and a `BEGIN` commits nothing.

**Fix.** A poll that brings nothing is free while the database is awake, and each known replica's allowance lasts as long. The shared count is left for replicas that the server has forgotten.
An overloaded node now answers a request for frames with 503, since the client tries again after that, and not after a 429.

A broken connection has the same effect, which [only the client can mend](clients-lose-transactions.md).
