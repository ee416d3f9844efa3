# History goes before its period when it passes a bound in bytes

- **Promise:** U25
- **State:** a limit
- **Test:** `host.KnownBugsTest.historyLastsForItsPeriodHoweverMuchIsRewritten`, expected to fail
- **Cost:** none

Known bug 1.9. It is what U25 says: the period holds within bounds in bytes, `history_from` shows what is left, and an earlier time gets 400.

A disk is finite, so at some size either old history goes or writes are refused. Refusing would stop an account that rewrites a small database quickly for the rest of the day, and under a full disk its neighbours too. That was not tried.
Two causes of loss *within* the bounds are fixed: [ledger-restore-cannot-be-undone](ledger-restore-cannot-be-undone.md) and [removed-replica-counts](removed-replica-counts.md).
