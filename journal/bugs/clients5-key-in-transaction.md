# A key on a write inside a transaction counts for nothing if the COMMIT has none

- **Promise:** D24
- **State:** open
- **Test:** `host.KnownBugsTest.aKeyInsideATransactionCountsThoughItsCommitHasNone`, expected to fail
- **Cost:** none

An independent test of clients found it. `BEGIN`, a keyed `INSERT` and a `COMMIT` with no key, in three requests, are applied again when all three are repeated. A key on the `COMMIT` protects the whole transaction.

**It breaks the promise.** The manual of 0.2.0 and D24 both say that a pipeline that wrote is not applied again. Neither says that it must be the one that commits.

**Cause.** A receipt goes with a commit, and has only the key of the request that made it (`ReceiptWriter`).

**No fix was built.** These were weighed against the code:

| Design | Outcome |
|---|---|
| Refuse a key on a request that leaves a transaction open | It breaks programs that send one key with every request, which are protected today. |
| Refuse a `COMMIT` with no key after a keyed write | It breaks programs that follow the manual of 0.2.0, at their first try. |
| Have the stream remember its keys, and store them with the commit | After a `ROLLBACK TO`, a failed statement, or `ROLLBACK; BEGIN` in one pipeline, a repeat would be told that an undone write was applied. That loses data. |
| Keep the keys in the session's `Tally`, which follows savepoints, and store those that survive if the committing request has no key | It looks sound: a repeat would get 409, and its transaction would be rolled back. A receipt must then hold several keys, in `Receipts` and in a move's `Backlog` too. |
