# A false `MIGRATION_LOST` had a migration run twice

- **Promise:** A database that is `done` has had the migration exactly once
- **State:** fixed
- **Test:** `JobRepeatsTest.aDatabaseThatItPassesOverRemembersItForAsLongAsANewOne`
- **Cost:** A job logs one small entry for each database that it passes over. The fix needs level 5.

The tester of the operator's tools found it. A keyed migration was repeated after 25 others, and 8 more followed. After a restore that lost nothing, the job called it lost, and the retry multiplied a price by 100 again.

**Cause.** The ledger took the repeat for a new job, which it may check or retry until 16 more have come. The database's mark kept its old place, and was displaced sooner.

**Fix.** A job that passes a database over renews the mark (`RenewMark`). So every database that is `done` has a mark of that making, as new as the job.
The check now also tells makings apart. An undone mark of the first one used to hide the loss of the second one's run.
