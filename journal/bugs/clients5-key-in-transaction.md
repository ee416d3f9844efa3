# A key on a write inside a transaction counted for nothing if the COMMIT had none

- **Promise:** D24, D25
- **State:** partly fixed
- **Test:** `KeysInTransactionsTest`, and `MovesTest.soDoesAKeyInsideATransactionThatCommitsDuringTheCopy`; for what is left, `KeysInTransactionsTest.aRepeatGetsTheFirstAnswer`, expected to fail
- **Cost:** one more look-up for each key at its commit, and a receipt for each; a transaction may have 10,000 keyed writes; such a repeat gets 409, not the first answer

An independent test of clients found it. `BEGIN`, a keyed `INSERT` and a `COMMIT` with no key, in three requests, were applied again when all three were repeated.

**Cause.** A receipt went with a commit, and had only the key of the request that made it.

**Fix.** The session's `Tally`, which follows savepoints, notes the key of each request that writes. Those that survive go into the commit's receipt, and replicas keep a receipt for each.

- A repeat gets 409 when it arrives, and its transaction is rolled back.
- If the `COMMIT` had a key too, the repeat runs on as before, so that a program with a key on every request still gets the first answer to its `COMMIT`.
- No commit is published if an earlier one, stored or on its way, has one of its keys. That stops a twin that was already waiting for the lock, which a check on arrival alone lets through, and a repeat whose `COMMIT` has a new key.
  It gets 400, since 409 would say that the rest of its transaction had been applied too.

The script and the test that was expected to fail both failed before the fix.

| Design that was set aside | Why |
|---|---|
| Refuse a key on a request that leaves a transaction open | It breaks programs that send one key with every request. |
| Refuse a `COMMIT` with no key after a keyed write | It breaks programs that follow the manual of 0.2.0, at their first try. |
| Have the stream remember its keys | After a `ROLLBACK TO`, a failed statement, or `ROLLBACK; BEGIN` in one pipeline, a repeat would be told that an undone write was applied. |
| Give the repeat its first answer | Its transaction cannot go on, so its `COMMIT` would fail each time, and the client would never learn that the write was applied. |

**Tried: the first answer, once [such answers were stored](rerun-shows-other-rowid.md).** The repeat then got its first rowid. But its `COMMIT` has no key, and got 400 for a write that was applied, where the 409 had said so. Five of this file's tests failed.
That `COMMIT` cannot just succeed either, since the second run may have other writes that the first lacked.
