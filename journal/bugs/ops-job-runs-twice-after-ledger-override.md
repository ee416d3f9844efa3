# A migration ran twice after its ledger shard went back by 32 migrations

- **Promise:** a database has a migration exactly once
- **State:** fixed
- **Test:** `JobsTest.aDatabaseThatMayHaveForgottenAMigrationFailsItOnceTheLedgerIsSetBack`
- **Cost:** such a database fails with `MIGRATION_UNKNOWN`; a job's record has one more field, from level 5

**Found by** the tester of the operator's tools, who retried a job after an override of its ledger shard.

**Cause.** A database keeps 32 marks, which is enough only while the ledger lets no older job run. A ledger that has been set back no longer knows that the job is old.

**Fix.** A job notes its ledger's era. If the ledger has lost entries since, a database whose marks are full, and are mostly not of earlier jobs, fails without running the script.

**Rejected.** Keeping every mark would let a record grow without bound.
