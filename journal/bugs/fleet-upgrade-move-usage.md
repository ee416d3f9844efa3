# A database that was moving at the upgrade was counted twice

- **Promise:** U9, B11, O17
- **State:** fixed, but for databases that were deleted before 0.4.0
- **Test:** Format1MoveTest
- **Cost:** A call that meets such a database asks the shards twice. Not measured.

An independent test of the fleet's operations found it: the list had the database twice, with twice its writes and bytes.

**Cause.** A handover of format 1 gave the target all counts, with no sign of a move. The source ended the move under format 2, and kept its counts too.

**Fix.** It is in the reading, so stays that 923f892 stored are mended too. If a database's last known stay has left its shard, the edge asks again with that id apart,
and a stay that has all counts replaces the earlier ones. The script failed on 923f892 and holds after the fix.

**Set aside, by reasoning.** Storing no stay at the source mends nothing that is stored, and loses the counts if the target took the database after the upgrade.

**Second fix.** If 923f892 has already moved such a database a second time, its stored stays look like those of two ordinary moves. But its present record has all that it had used
when it arrived, so the earlier stays count for at most that. Taking that figure outright was set aside: after the source's restore, the counts that it lost are filed apart, and would be there twice.

**Third fix.** Once such a database was deleted, or for a period that ended before its last move, the early counts were still doubled. An ended stay now keeps what its database
arrived with. A leader switches that on by logging format 4, so replicas that apply a delete before and after the upgrade store the same bytes.

The plan was to cap the earlier stays at that figure in every period. That is wrong for a period that ends in the middle of a stay: with 5 rows repeated, 2 read in the period and 3 after it, the cap gives 10, not 7.
So each stay also reports its counts over all periods, and the edge takes off what their sum has beyond the figure.

**The limit.** A database that an earlier release deleted has lost the figure.
No fix is possible for it. Take a database that reads 5 rows, is handed over by format 1 and reads none there; and one that reads 5, makes an ordinary move
in its first hour and reads 5 more. After another move and a delete, both have the same stays, and nothing else is kept by database.

Each test named above was seen to fail with the fix switched off.
