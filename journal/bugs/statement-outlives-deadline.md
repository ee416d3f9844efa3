# A statement can outlive its deadline and keep a worker

- **Promise:** U19, S15
- **State:** partly fixed
- **Test:** `RunawayTest`, `OverdueTest.theDatabasesOtherStreamsOutliveIt`, `LimitsTest.abandonedRunOfSlowCallsOnAStoredValueEnds` and `aRunThatNothingCouldStopMeetsOnlyShortValues`
- **Cost:** a statement of over 500 calls in a row has a lower limit on values, and fewer calls suffice when little time is left. If it meets long values, it may get only a third of its time. A program of over 15 KiB is listed once, so an `INSERT` of 5,000 literal rows took 19.5 ms and not 11.6 ms (best of 40, on a busy machine)

Known bug 4.6. One expression with many slow calls, such as `length` of megabytes, reaches none of SQLite's checks. Its request is answered a second after its time, and the database's other streams end. Its worker ran on.

**First fix.** SQLite compares each long value that it reads with its limit on length, and another thread can lower that. Abandoning now does so. With the limit lowered after 0.2 s, 1,000 calls of `length` on 8 MB took:

| The value came from | Seconds |
|---|---|
| A column, a materialized table or a scalar subquery | 0.2 |
| A subquery that runs as a coroutine | 5.0: not stopped |
| An aggregate | 4.1: not stopped |

In the last two the value stays in a register, and SQLite neither checks nor allocates.

**A bound.** `UncheckedRun` weighs the longest way through a large program that meets no check, and lowers that statement's limit on values until weight times length is at most 2^34.
A dump's statements get the same. With 5,000 calls of `length`, the limit is 856 KB.

| Set aside, by reasoning | Why |
|---|---|
| Refuse every program with hundreds of calls in a row | Wide queries on small values are harmless. And comparisons, which are no calls, are as slow. |
| Count the calls that the authorizer reports | SQLite copies a view's expression for each use, with no report. |
| Overwrite a runaway's large blocks, so that its calls end early | Its program is in such a block too. |

That bound took no account of the time left, so 10 s of work could begin in a request's last moment. And any overrun still ended the database's streams.
An attempt to [stop a running program](../runaway-statements.md#overwriting-a-running-program-which-failed) failed.

**Fix.** Work that cannot be stopped is not begun unless it can end in time.

- The limit on values follows the time left. The statement's deadline comes earlier by one run, for the longest block that SQLite has asked for.
- `LIKE`, `GLOB` and the costly functions give their worst case before each large call. That replaces the watch that lowered the limit on patterns.
- SQLite does not check on its way back from a trigger, so recursive triggers multiplied the bound by up to 1,000. Their depth is now limited by the same rule.
- An overdue request is answered without stopping its database. Its pages are never published, so only its write lock matters, and the database restarts only if that is still held 10 s later.
- Among the constants of a long `VALUES`, only the reads of long arguments count, so such a list is no longer refused for one large value.

With 1 s allowed, six of the test's statements took 3.8 to 8.9 s of processor time before. Each is now refused within the test's 3 s.
The rates come from 26 expressions on five texts of 8 MB. The slowest operator took 1.05 ns a byte, and the slowest call, `json_valid`, 4.75.

The test that was expected to fail demanded that an interrupt stop such a run in 200 ms. No design here does that, and `RunawayTest` replaces it with the promise: the work ends with the request's time.

**Two slips,** which a tester found. Beside a long value we had SQLite check at each turn of a loop, and a plain report with one large sort ran 15 times slower. And a weight that went only by the program's size limited a cascade to ten levels.
The first is gone, and a program is now weighed before that matters. `RunawayTest` has both.

**Limits.** SQLite checks a loop only every 1,000 instructions, so one more run of under that many can begin unchecked, and overrun by a few seconds. The bound is on processor time, so a starved worker ends later by the clock. A dump's statements have only the fixed bound of 17 s a run.
An `integrity_check` is not weighed, since explaining a `PRAGMA` can apply it. Its values come from columns, so abandoning stops it.

**The code depended on the machine's speed.** A run may end a second after its time, and the watchdog answers without the worker after that same second. So on a slow or shared core the watchdog came first,
and the client got `BAD_REQUEST`, which means a malformed request, where the limits promise `SQLITE_INTERRUPT`. It failed an end-to-end test twice in full runs, and we first put that down to busy cores.
No margin would do, since a worker can be starved for any time. From level 6 both ways give the same code.

**The tests were too loose,** as a reviewer found. The statements that `RunawayTest` gives 1 s are refused within 60 ms of processor time, so its limit is now that second, and not 3 s.
`manySlowCallsWithNoLoopCanBeStopped` is back, by processor time, and `aShortLoopOfSlowCallsLooksAtTheClock` shows the loop with no timing at all. Both are expected to fail. The one fix for the loop is the check at each turn, which was the first of the two slips.

**A short loop now looks at the clock sooner (0.7.0).** Once a statement has met a block of over 1 MB, SQLite checks every 10^9 / bytes instructions, which is 125 for the longest value. That is eight times as often, and not at each turn.
`aShortLoopOfSlowCallsLooksAtTheClock` now passes. Twice that rate failed the test that guards against the first slip, with 27,434 readings of the clock where it allows 20,000.

We set aside a plain `sqlite3_interrupt` from the watchdog, which SQLite heeds at every turn for nothing. It also fails nested statements and rollbacks, so the connection would have to be thrown away, as it is a second later anyway.

**Still open.** SQLite takes up a new interval only at its next check, so a value that is met in the middle of a step has up to 1,000 instructions first. And a run with no loop still cannot be interrupted.
