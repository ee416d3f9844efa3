# `changes()` gave 0 in a write that had waited for a change of the schema

- **Promise:** D16, P15
- **State:** fixed
- **Test:** `ChangesTest.outlastsATransactionsWaitOnTheStreamsOwnConnection`
- **Cost:** none

An independent test of clients found what was left of [the earlier case](sql6-changes-zero-after-waiting.md). A write with a trigger waited for the lock, whose holder made a table, and it stored 0 for 3.

**Cause.** The try that met the busy lock zeroed SQLite's count. The statement kept the right one, but was then compiled again, and took the zero.

**Fix.** That try puts the connection's count back itself.

The test failed before the fix. The tester saw the script fail, and it holds now.
