# A statement can outlive its deadline and keep a worker

- **Promise:** U19, S15
- **State:** partly fixed
- **Test:** `LimitsTest.abandonedRunOfSlowCallsOnAStoredValueEnds`, `aRunThatNothingCouldStopMeetsOnlyShortValues`; for what is left, `sql.KnownBugsTest.manySlowCallsWithNoLoopCanBeStopped`, expected to fail
- **Cost:** a statement of over 500 calls in a row has a lower limit on values; a program of over 32 KiB is listed once, so an `INSERT` of 5,000 literal rows took 19.5 ms and not 11.6 ms (best of 40, on a busy machine)

Known bug 4.6. One expression with many slow calls, such as `length` of megabytes, reaches none of SQLite's checks. Its request is answered a second after its time, and the database's other streams end. Its worker ran on.

**Fix.** SQLite compares each long value that it reads with its limit on length, and another thread can lower that. Abandoning now does so. With the limit lowered after 0.2 s, 1,000 calls of `length` on 8 MB took:

| The value came from | Seconds |
|---|---|
| A column, a materialized table or a scalar subquery | 0.2 |
| A subquery that runs as a coroutine | 5.0: not stopped |
| An aggregate | 4.1: not stopped |

**Left.** In the last two the value stays in a register, and SQLite neither checks nor allocates. The other streams still end, too: a lower limit can make SQLite fail anywhere, even in a commit, so it is only for a connection that is given up.
To wrap every function would put a call into Java on each use. What would close it is to run SQL in a process that can be killed.

**A bound.** `UncheckedRun` weighs the longest way through a large program that meets no check, and lowers that statement's limit on values until weight times length is at most 2^34.
A dump's statements get the same. With 5,000 calls of `length`, the limit is 856 KB.

| Set aside, by reasoning | Why |
|---|---|
| Refuse every program with hundreds of calls in a row | Wide queries on small values are harmless. And comparisons, which are no calls, are as slow. |
| Count the calls that the authorizer reports | SQLite copies a view's expression for each use, with no report. |
| Overwrite a runaway's large blocks, so that its calls end early | Its program is in such a block too. |

**Still left.** Within the bound, 2,000 comparisons of 8 MB under `NOCASE` took 9.6 s on a busy machine, so a statement can still be abandoned and end its database's streams.
The weight is that of one program, so nested triggers can add theirs up, and the `integrity_check` of an upload has no such bound.
