# Writes after a failed batch succeed and never commit

- **Promise:** B8
- **State:** open
- **Test:** `e2e/known/batch-leaves-transaction.mjs`, expected to fail
- **Cost:** none

The tester of the fix for [failed scripts](writes-after-failed-script.md) found it. An app sends its own `BEGIN` and `COMMIT` in a `batch()` of `@tursodatabase/serverless`, and a step between them fails.

**Cause.** The `COMMIT` is skipped, and the transaction stays open, as in SQLite. The app's next write joins it, and is lost when the stream ends.

No fix was tried. The refusal that follows a failed script does not cover batches.
