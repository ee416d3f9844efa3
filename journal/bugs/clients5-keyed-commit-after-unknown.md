# The keyed repeat of a COMMIT that was applied was told that its transaction had failed

- **Promise:** D6, D23, D24
- **State:** fixed
- **Test:** `TrackedTransactionsTest.onlyTheRepeatOfAKeyedRequestThatMayHaveCommittedReachesItsHost`
- **Cost:** none

An independent test of clients found it, with `@tursodatabase/serverless` and both followers paused. It was new with [the errors within a 200](clients-serverless-half-transaction.md).

**Cause.** The edge answered a lost transaction's baton by itself, and never looked at the key.

**Fix.** After an unknown outcome, the lost baton names the keyed request by a hash. That request alone goes to the host again, under its old baton, as it would over plain HTTP.

**Set aside.** Passing every keyed request on could commit a transaction after one of its statements had been refused.

The same change marks the baton of a keyed repeat whose stream has `foreign_keys` off, so that a later refusal keeps the setting. `DeduplicatorTest.aRepeatsBatonTellsItsEdgeOfTheSettingToKeep` fails without that mark.
