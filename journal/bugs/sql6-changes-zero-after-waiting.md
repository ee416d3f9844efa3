# `changes()` gave 0 in a write that had waited for the lock

- **Promise:** D16, P15
- **State:** fixed
- **Test:** `ChangesTest.outlastsATransactionsWaitOnTheStreamsOwnConnection`
- **Cost:** none

An independent test of [that fix](clients5-changes-in-trigger.md) found it, which had brought it.

**Cause.** Meeting the busy lock zeroes SQLite's count, and each later try took that for the stream's.

**Fix.** A statement adopts the count once.
