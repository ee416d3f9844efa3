# After a restore, the latest migration failed with a false `MIGRATION_UNKNOWN`

- **Promise:** Only a database that has had 32 migrations since fails so
- **State:** fixed
- **Test:** `JobsTest.butEarlierMigrationsCountAsSuchThoughTheirRecordsAreGone`
- **Cost:** Marks from below level 5 count as earlier ones, so [the guard](ops-job-runs-twice-after-ledger-override.md) sees only the migrations since the finalize.

The tester of the operator's tools found it, in an organization with 32 old migrations and 100 queries after them.

**Cause.** Only the jobs that the ledger still kept counted as earlier, so the marks of dropped ones passed for later migrations.

**Fix.** A mark's *making* begins with its job's number, so the marks show the order themselves, with no clock. One that a restore has brought from another database has no known place, and still counts as later unless the ledger lists it.
