# A database that an override lost is restored with an older state

- **Promise:** a restore from a backup gives the last state, or says what is missing
- **State:** fixed
- **Test:** `backup.upload.RestoreTest.databaseThatAnOverrideLostHasItsLastStateFromTheEraBefore`
- **Cost:** none

The tester of the operator's tools restored a database that an override had lost, and got an older state with no warning.

**Cause.** The restore took a database for lost only if its shard had been founded with nothing. An override from a copy that is older than the database loses it too.
The restore then concluded that the database had not yet come to the shard, and went on to an earlier stay of that name.

**Fix.** A database is lost whenever the shard has followed the feed past its arrival and has no record of it. Its last state then comes from the era before.
The test failed without the fix.

The tester of that fix found one more case. The override's copy was from the middle of a move, and its record of the arrival passed for a move that had not ended.
The restore now applies the removal of that record, and so sees the loss (`norForOneWhoseHandoverAnOverrideLost`).

That tester also left a lead: a database that was deleted before an override came back with the lagging copy's state in two runs of three. The new era's first snapshot can be from before `CatchUp` removes the database, and that removal passed for the delete.
A replay that ends at such a removal now starts over in the era before (`copyThatAnOverrideWentOnFromNeverStandsInForADeletedDatabase`, which failed without it).
If that era's backup ends before the delete, the restore is refused for a gap and names the last time that it has. That is right, since the last writes may be missing.
The race did not come again on real processes: 16 of 16 databases were right before this fix, and 8 of 8 after it. So only the unit test, which lays that backup out, ties the lead to this cause.
