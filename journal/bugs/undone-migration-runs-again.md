# A migration that its owner had undone ran again

- **Promise:** A database has a migration exactly once
- **State:** fixed
- **Test:** `JobRepeatsTest.oneThatItsOwnerHasUndoneMeanwhileStaysUndone`
- **Cost:** A mark takes two more bytes. The fix needs level 5.

An independent tester of jobs found it. Only the title of that report was kept, so it was shown again in the simulator. A lot's answer was lost, and its databases were restored to before the job. The driver asked again, and the script ran a second time.

**Cause.** A shard asked only whether the present data had had the job.

**Fix.** A mark says whether the job ran on this database itself. Such a mark counts even once it is undone.

**Rejected.** Counting every undone mark. A database that failed the job, and then held migrated data for a while, must still get its retry.
