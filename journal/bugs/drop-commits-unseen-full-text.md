# A DROP committed what a child's trigger did to a full-text table

- **Promise:** D41
- **State:** fixed
- **Test:** `DroppedParentsTest.soDoesOneThatKeepsItsChangesInMemory`
- **Cost:** none

**Found by** a tester of clients, with a table that has `content=''` and `columnsize=0`. A transaction dropped a parent and its child, and the trigger's change was committed.

**Cause.** `DroppedParents` saw a virtual table's changes only in the tables behind it. This one keeps them in memory until the commit.

**Fix.** If SQLite has counted more changes than the hook has seen, each virtual table that the `DROP` may write counts as changed.
