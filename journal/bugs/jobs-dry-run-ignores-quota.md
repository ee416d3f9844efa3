# A dry run passed over the quota of writes, and a refused write ended its stream

- **Promise:** a dry run meets the checks of a commit; a request that gets 429 has changed nothing
- **State:** fixed
- **Test:** `JobsTest.aDryRunFailsWhereTheQuotaOfWritesIsUsedUp`, `DatabaseQuotasTest`
- **Cost:** on a stream with temporary tables or settings, a pipeline of several requests gets 200, and its write fails with `QUOTA_EXCEEDED`

**Found by** the tester of jobs. A dry run was done where the real one failed. A stream with a temporary table got `STREAM_EXPIRED` after a 429.

**Cause.** The quota was judged after the turn, by the commits and the lock that it had left. A dry run leaves neither. A turn that did leave one could only be undone by closing its connection.

**Fix.** The statement fails when it asks for the write lock. A request that can be thrown away whole then gets 429, as does a lone statement, whose stream goes on under its old baton. In any other the earlier statements may have changed the stream, so its answer is given, with the error.
