# A statement can outlive its deadline and keep a worker

- **Promise:** U19, S15
- **State:** partly fixed
- **Test:** `LimitsTest.abandonedRunOfSlowCallsOnAStoredValueEnds`; for what is left, `sql.KnownBugsTest.manySlowCallsWithNoLoopCanBeStopped`, expected to fail
- **Cost:** none

Known bug 4.6. One expression with many slow calls, such as `length` of megabytes, reaches none of SQLite's checks. Its request is answered a second after its time, and the database's other streams end. Its worker ran on.

**Fix.** SQLite compares each long value that it reads with its limit on length, and another thread can lower that. Abandoning now does so. With the limit lowered after 0.2 s, 1,000 calls of `length` on 8 MB took:

| The value came from | Seconds |
|---|---|
| A column, a materialized table or a scalar subquery | 0.2 |
| A subquery that runs as a coroutine | 5.0: not stopped |
| An aggregate | 4.1: not stopped |

**Left.** In the last two the value stays in a register, and SQLite neither checks nor allocates. The other streams still end, too: a lower limit can make SQLite fail anywhere, even in a commit, so it is only for a connection that is given up.
To wrap every function would put a call into Java on each use. What would close it is to run SQL in a process that can be killed.
