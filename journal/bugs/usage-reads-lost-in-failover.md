# `rows_read` is too low

- **Promise:** U5
- **State:** partly fixed
- **Test:** BillingTest.readsOfManyDatabasesOutliveTheirLeader; for what is left, `host.KnownBugsTest.theLastSecondsReadsOutliveTheirLeader` and `session.KnownBugsTest.rowsReadHasACountInsideALargerStatement`, expected to fail
- **Cost:** One update of a record on each replica for each database that was read in a second. Not measured.

The manual stated it (known bug 2.7). There is no script.

**Cause.** To save work, a leader logged the reads of only a few databases a second, so some waited for five minutes.

**Fix.** It logs all of them every second, and before a planned change of leader.

**What is left.** A crash still loses the last second's. Only a log entry before each read's answer would close that, which was not tried.
Nor was anything tried for a join's look-ups by key, or a `count(*)` inside a larger statement.

Each test named above was seen to fail with the fix switched off.
