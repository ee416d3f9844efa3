# A statement can outlive its deadline and keep a worker

- **Promise:** U19, S15
- **State:** open
- **Test:** `session.KnownBugsTest.manySlowCallsWithNoLoopCanBeStopped`, expected to fail
- **Cost:** none

Known bug 4.6. One expression with many slow calls, such as `length` of megabytes, reaches none of SQLite's checks. Its request is answered a second after its time, its worker runs on at a low priority, and the database's other streams end.

No fix was tried in this round. SQLite looks for an interrupt only at jumps, and a thread in native code cannot be stopped safely. The [earlier work](../sql-memory.md) wrapped the costliest functions.
To wrap them all would put a call into Java on every use of any function. What would close it is to run SQL in a process that can be killed.
