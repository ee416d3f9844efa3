# Awake databases kept their last commit's table names

- **Promise:** A node stays within its memory
- **State:** fixed
- **Test:** `HeldMemoryTest.anAwakeDatabaseKeepsNoNameOfItsLastCommit`
- **Cost:** none

A study of memory ended a host with one small `INSERT` into each of 400 branches whose tables had names of 240 KB.

**Cause.** A database's head kept the names for its listeners, long after they had been told.

**Fix.** They are dropped when the commit is stored, and count in its weight until then.
