# `rows_read` is too low

- **Promise:** U5
- **State:** fixed, but for a limit
- **Test:** BillingTest.readsOfManyDatabasesOutliveTheirLeader; for what is left, `host.KnownBugsTest.theLastSecondsReadsOutliveTheirLeader` and `sql.KnownBugsTest.rowsReadHasACountInsideALargerStatement`, expected to fail
- **Cost:** One update of a record on each replica for each database that was read in a second. Not measured.

The manual stated it (known bug 2.7). There is no script.

**Cause.** To save work, a leader logged the reads of only a few databases a second, so some waited for five minutes.

**Fix.** It logs all of them every second, and before a planned change of leader.

**What is left.** A crash still loses the last second's.

A join's look-ups by key, and a whole table's `count(*)` inside a larger statement, are still missed. Neither is a loop, and SQLite's counters of a statement see only loops.

| Way | Why it fails |
|---|---|
| `sqlite3_stmt_scanstatus` | The SQLite that we ship is built without it. A build of our own would close both. |
| Turn the shortcut for `count(*)` off | Tried: with every optimization off in `sqlite3_test_control`, the plan still has its `Count` instruction. |
| Find that instruction with `EXPLAIN`, and count the table again | Not built. It cannot tell whether the instruction ran, so a count in a `CASE` that was not taken would be billed. |
| Define `count` ourselves | Not built. It puts a call into Java on every counted row. |

Each test named above was seen to fail with the fix switched off.

**Tried for the crash: a log entry before each read's answer,** in place of the round that confirms the leader. The test then passes, so a fix is possible. It is not in the product.
These are 100 reads in a row, in simulated time:

| The followers' syncs take up to | A read now | With the entry | A follower's syncs now | With the entry |
|---|---|---|---|---|
| 0.4 ms | 4.9 ms | 5.2 ms | 0 | 100 |
| 2 s | 4.9 ms | 1,609 ms | 0 | 108 |
| 8 s | 4.9 ms | 8,591 ms | 0 | 140 |

Every read becomes a write to three disks and to the backup. What that does to reads on a full disk (O20) was not tested, and the try left out a lone host's reads and those of a request that commits.
A way with no write, not tried: send the count with the confirming round, for followers to keep in memory and hand to the next leader.

**Tried for look-ups: SQLite's other counters,** on the plain 3.54.1 library, with 1,000 children of 100,000 parents.

| Statement | Rows read | Pages fetched | Instructions |
|---|---|---|---|
| A scan of the children | 1,000 | 6 | 3,010 |
| The same, with some arithmetic | 1,000 | 6 | 9,010 |
| A join, in the parents' order | 2,000 | 10 | 5,011 |
| A join, in random order | 2,000 | 1,007 | 5,011 |
| A count of the parents in a subquery | 100,000 | 284 | 17 |

Neither follows the rows. Pages miss the ordered join, and instructions would bill for arithmetic. An exact count needs a build of SQLite with `SQLITE_ENABLE_STMT_SCANSTATUS`.
