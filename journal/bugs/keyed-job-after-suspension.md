# A keyed job that a suspension had refused ran when it was repeated

- **Promise:** C6
- **State:** fixed
- **Test:** `SuspendedAccountTest.aKeyedJobKeepsItsFirstAnswerThoughASuspensionBeginsOrEnds`, `e2e/src/quotas.test.ts`
- **Cost:** Such a refusal takes an entry of the ledger's log, and an account keeps the hashes of its last 1,000. The fix needs level 5.

It was left over from [the same bug in deletes](control-suspension-ignores-keys.md). A job that had been made also got 403 when it was repeated during a suspension.

**Cause.** The edge refused the call before the ledger could look its key up, or keep the refusal.

**Fix.** The edge leaves every keyed call to whoever keeps its key. The ledger looks the key up, judges the suspension, and logs a refusal.
