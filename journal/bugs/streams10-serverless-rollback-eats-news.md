# A `ROLLBACK` in an error handler used up the news of lost settings, and a repeated migration deleted child rows

- **Promise:** D5, D15
- **State:** fixed
- **Test:** `TrackedTransactionsTest.andARollbackDoesNotUseThatNewsUp`
- **Cost:** none

An independent test of streams found it, as a gap in [an earlier fix](clients9-refusal-drops-settings.md). A connection of `@tursodatabase/serverless` had `defer_foreign_keys` on and `foreign_keys` off.
Its `BEGIN` was refused in an outage, its error handler sent a `ROLLBACK`, and it repeated the migration, now with foreign keys on: 0 of 3 child rows were left.

**Cause.** The dead baton gives one HTTP 400, after which the driver goes on in a new stream. The `ROLLBACK` got it, and an app must ignore that error, since SQLite gives one too if no transaction is open.

**Fix.** A request that begins with a lone `ROLLBACK` succeeds, and gets the dead baton again. So the 400 goes to the app's next statement. An app that ignores that one's error too still goes on without its settings.

The test and the script failed before the fix. The script now stops at the 400, and keeps all three rows.
