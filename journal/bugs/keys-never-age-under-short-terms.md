# Idempotency keys never aged in a shard whose leader changed every few minutes

- **Promise:** D24
- **State:** fixed
- **Test:** `DeduplicatorTest.keysAgeAtTheirPaceThoughNoLeaderLastsAPeriod`
- **Cost:** None.

An independent test of the core read this in the code. It was shown by a unit test, and not on real processes. The shard's day never ended, so its receipts were never deleted, and an account that had used up the day's room for keys stayed refused.

**Cause.** A leader logs that the shard has aged once in 10 minutes, and each leader began that wait anew.

**Fix.** Each replica notes on its monotonic clock when it applied the last such entry, and a new leader counts from there. It has applied all earlier terms by then, so no period is shortened. A replica that has just opened counts from its opening, since no clock that can be trusted spans a restart. That only keeps keys longer.

**Runs.** The test failed before the fix.
