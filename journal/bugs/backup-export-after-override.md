# After the override, an export gave a database as it was at its move

- **Promise:** O30
- **State:** fixed
- **Test:** RestoreTest.databaseThatItsShardLostHasItsLastStateFromTheEraBefore, earlierStayNeverStandsInForOneThatWasLost
- **Cost:** none

An independent test of backups founded a shard empty, and exported a database that had once moved to it. It got the state at the move.

`DatabaseRestore` fell back on the earlier stay whenever the later one gave nothing. It now does so only if the later shard's log shows that it
had not taken the database over. For a database that the shard has lost, it goes back to the era before the loss.

The script failed on 923f892 and holds with the fix. The unit tests use calls that came with the fix, so they were not run against the old code.
