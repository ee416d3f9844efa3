# A job called a database `done` whose migration another shard's restore had lost

- **Promise:** A job lists a database that has lost the migration as `failed`
- **State:** fixed
- **Test:** `JobLossTest.soIsOneThatWasMigratedElsewhereSinceARestoreMayHaveRepeatedItsMove`
- **Cost:** After any data shard's loss, the next call about a migration checks all of its databases, and the job is `running` until their shards have answered. The fix needs level 5.

The tester of the operator's tools found it. With the backup behind, a database was migrated on one shard and moved to another, which was lost and restored. The restore repeated the move from the first shard's backup, which lacked the migration.

**Cause.** `Rechecks` doubted a database only if the shard that had migrated it had lost entries. The ledger does not hear of later moves.

**Fix.** A job also notes the sum of all data shards' last eras with a loss, and checks every database again once that has risen.
