# A restart after slow clocks were put right expires history early

- **Promise:** U25, F2
- **State:** open
- **Test:** `CommitTimeTest.aRestartAfterSlowClocksArePutRightLosesNoHistory`, expected to fail
- **Cost:** none

An independent test of this round's fixes found it, too late in the session for a fix to be tested. It is what is left of [the slow start](core3-slow-start-expires-history.md), and needs all of a shard's hosts to have been slow.

**Cause.** Only the slewed clock, which is in memory, holds expiry back. The stored time has leapt with the wall clock.

**To try.** Store the lesser of the two.
