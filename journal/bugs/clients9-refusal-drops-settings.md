# The serverless driver lost its settings in silence, and a repeated migration deleted child rows

- **Promise:** D5, D15
- **State:** fixed
- **Test:** `TrackedTransactionsTest.onlyARequestOfTheAppsHearsThatItsSettingsAreLost`
- **Cost:** none

An independent test of clients found it. A connection of `@tursodatabase/serverless` had `defer_foreign_keys` on and `foreign_keys` off, as Prisma's migrations do. Its `run("DROP TABLE users")` got `UNAVAILABLE`,
or its transaction was lost and rolled back. The repeat ran on a new stream with foreign keys on, and cascaded: 0 of 3 child rows were left.

**Cause.** Such a stream gets a dead baton, so that the app's next request fails. But after an error in a cursor, the driver itself sends a bare `get_autocommit`, and drops the baton in silence if that gets an HTTP error.
The dead baton also had no marks, so a 503 or 429 for it was an HTTP error too.

**Fix.** The dead baton keeps its marks, and a bare `get_autocommit` on an expired stream gets a 200 with that baton again. Only a statement of the app's gets the 400.

The test and both scripts failed before the fix. The scripts now get `STREAM_EXPIRED`, and keep all three rows.
