# A deposed leader denied a commit that its successor had made

- **Promise:** D24, D6, D21, D15
- **State:** fixed
- **Test:** `DeduplicatorTest.aDeposedLeaderDoesNotDenyItsSuccessorsCommit`
- **Cost:** `STREAM_EXPIRED` waits for the proof of leadership that a read needs; not measured

Found by an independent test of streams. A keyed `COMMIT` succeeded on a new leader. Its repeat reached the old leader, which had been
paused, and got `STREAM_EXPIRED`: the answer that means "not applied".

**Cause.** `DatabaseObject.query` refused an unknown baton at once. A deposed leader knows neither its successor's streams nor its receipts.

**Fix.** The refusal waits for `confirmLeadership`. A deposed leader fails that, and the edge goes to the new one. The object's other
refusals at admission are for overload or for its own stop, and say nothing of what a successor holds.

The script failed on 923f892 and passes with the fix. The test fails without it.
