# After a failover in a large commit, the database could not be moved

- **Promise:** C30, D28, O8
- **State:** fixed
- **Test:** `MovesTest.theStagedPartsOfACommitThatWasCutShortKeepNoDatabaseFromMoving`
- **Cost:** none

**Found by** an independent test of the core.

**How it showed.** The move pulled empty rounds with no pause for a minute, and was called off because the idle database was "written faster than it can be copied".

**Cause.** `Backlog` does not know the parts that were staged before it began, and so distrusted everything up to the next commit. That commit never came.

**Fix.** It distrusts that commit only when it is in fact finished. The same goes for a commit that is too large for it to remember.
