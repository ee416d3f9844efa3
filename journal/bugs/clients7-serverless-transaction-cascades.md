# The serverless driver's transaction lost the PRAGMA, and children were deleted

- **Promise:** P1
- **State:** fixed
- **Test:** "the PRAGMA and then a transaction" in `e2e/src/orms/foreign-keys.ts`
- **Cost:** no stream over HTTP can keep the keys off without the token

**Found by** a tester of clients. `PRAGMA foreign_keys = OFF` and then a `REPLACE` in `transactionAsync()` succeeded, and every child row was gone.

**Cause.** The driver keeps its stream, so we let the `PRAGMA` pass. But it opens another stream for each transaction.

**Fix.** [One rule for HTTP](../foreign-keys-off.md#one-rule-for-http).
