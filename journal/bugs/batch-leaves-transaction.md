# Writes after a failed batch succeeded and never committed

- **Promise:** B8
- **State:** fixed
- **Test:** `MisledClientsTest.noWriteSlipsIntoTheTransactionOfAFailedBatch` and `norAfterAScriptThatHasGoneBackToItAndFailedAgain`, which failed before; `e2e/src/api/clients.ts`
- **Cost:** `@tursodatabase/serverless` can no longer commit the first half of a batch that began a transaction and failed

The tester of the fix for [failed scripts](writes-after-failed-script.md) found it. An app sends its own `BEGIN` and `COMMIT` in a `batch()` of `@tursodatabase/serverless`, and a step between them fails.

**Cause.** The `COMMIT` is skipped, and the transaction stays open, as in SQLite. The app's next write joins it, and is lost when the stream ends.

**Fix.** Scripts and batches share one rule. If the last statement that ran has failed, in a transaction that the request began, later statements are refused until a rollback.
A batch whose own steps deal with the failure is left alone.

The same loss followed `ROLLBACK TO a; <fails>; COMMIT`, since its first statement lifted the refusal. A request that resumes a halted transaction now counts as having begun it.
