# A repeated keyed job misreports a database that was restored in place

- **Promise:** A migration is applied exactly once.
- **State:** open
- **Test:** None
- **Cost:** None

The tester of the jobs' fixes saw this twice. A keyed migration ran, and 105 later jobs dropped its record. The database was branched, the job was repeated, and the database was restored in place from that branch.
After eight more migrations and a shard's restore, the job said `MIGRATION_LOST`, and a retry applied it again. By the code, `JobMarks.replace` takes the source's order of marks, which undoes the renewal.

The tester also saw the opposite once, with no control. A branch of migrated data was restored to unmigrated data, the job was repeated, and a shard's restore lost that run. The job still said `done`.
The likely cause is that `hasEverHad` accepts an undone mark whose making is 0. No fix was tried for either.
