# A waiting request's stored SQL was charged to nobody

- **Promise:** S15, O26
- **State:** fixed
- **Test:** `WaitingRequestsTest.storedSqlCountsAgainstTheAccountButLeavesRoomForTheCommit`, which measures the heap; `StreamHandoffTest.whatIsHeldBackCountsAgainstItsAccount`
- **Cost:** a request on an open stream can get 429 when its own account has its share of the host

Found by an independent test of what one tenant can do to others. 99 streams each stored 15 MB of SQL and waited for the lock with a small insert. The leader ran out of heap.

**Cause.** A stream leaves the pool for idle streams when its request starts, and the request was weighed by its own bytes alone. A request with a baton was always let in.

**Fix.** A request weighs its stream's stored SQL too, and every request needs room ([edge-open-streams-take-host](edge-open-streams-take-host.md)).
The design review named the same flaw at the gates of a move and of a hand-over. Whatever waits there, for the feed, or for the request that it repeats, is now charged to the same pool (`RequestShares.during`).

**Not charged.** SQLite's memory of a transaction that waits, up to 8 MiB each. Weighing it would refuse the statements of an account that merely runs some twenty large transactions at once.

The script failed on 923f892 and passes with the fix. The tests fail without it.
