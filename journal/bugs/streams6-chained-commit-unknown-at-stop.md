# At a clean stop, a chained COMMIT that is stored gets 504

- **Promise:** D7, D20
- **State:** open
- **Test:** `e2e/known/streams6-chained-commit-unknown-at-stop.mjs`, expected to fail
- **Cost:** none

An independent test of [the fix for chained transactions](record5-chained-transactions-keep-lock.md) found it, which brought it. That fix stays, since other writers starved without it. Nothing is lost or wrong.

**Cause, read from the code.** The request publishes its `COMMIT` and queues for its next `BEGIN`. It cannot be sent again, and one that still waits when the leader goes has no stored answer.

**To try.** When a stop is overdue, give such requests their last run, so that they answer with the `COMMIT`'s result and `SQLITE_BUSY` for the rest.
