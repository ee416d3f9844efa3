# Planning a statement once

**Problem.** A profile of `flotilla bench` had `sqlite3Reprepare` at 6% of the nodes' CPU, and 40% of a read's time in SQLite, with no schema changing. `bin/compare` never
showed it, because its one read is by key. An [earlier profile](many-machines.md#the-second-round) had put it down to schemas that all differ. That was wrong.

Counting `SQLITE_STMTSTATUS_REPREPARE` over three runs with the arguments 0, 1 and 2 found it:

| Statement | 3.40.1 | 3.54.1 |
|---|---|---|
| `WHERE id = ?` | 0 | 0 |
| The benchmark's joins with `WHERE c.id = ?` | 0 | 2 |
| `WHERE customer = ? ORDER BY id` | not tried | 2 |
| `LIMIT ?`, and `LIKE ?` | not tried | 3 |

So it came with the newer SQLite, whose planner looks at more arguments. An equality is compiled again when its value goes to or from 0 or 1, and a limit at every run. Query builders bind their limits.

| Option | Verdict |
|---|---|
| Switch one optimisation off with `SQLITE_TESTCTRL_OPTIMIZATIONS` | Tried with each of the 32 bits. None stops it. |
| Stable plans (`SQLITE_DBCONFIG_ENABLE_QPSG`) everywhere | Reasoned only. `LIKE ?` and `state = ?` would scan where they used an index in the first release. |
| The switch for each statement | Reasoned only. Every change of it expires all of a connection's statements. |
| The old `sqlite3_prepare`, which never compiles again | Reasoned only. It is exact for each statement, but we would have to handle `SQLITE_SCHEMA` and its vaguer errors. |
| The switch for each connection, off where an argument could bring an index into use | Chosen. |

The first version judged by the schema that the connection was pooled under. A stream that had just made a partial index then scanned, which `PlanningTest` caught.

It landed beside the compactor's fix, and the [two together](main-job.md) took the peak from 69,000 to 80,000. By the profile, its own share is about 6%.

**What is left.** A schema with any partial index or statistics gets no gain, nor does a connection that has met `GLOB ?`, or `LIKE ?` beside `NOCASE`.
