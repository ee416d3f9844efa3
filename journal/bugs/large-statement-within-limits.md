# A large statement failed, though it was within the limits on size

- **Promise:** D8, D9
- **State:** fixed
- **Test:** `SpillTest.streamThatBeganOnASmallDatabaseSpillsOnceThatHasGrown`, `transactionSpillsOnceItHasGrownASmallDatabase`
- **Cost:** in `SessionBenchmark`, two runs each at a load average of 50, a small database's update went from 7.7 and 8.3 µs to 9.9 and 15.5, and from 14 KB of garbage to 39. One that changes over 256 KiB of its pages now uses a scratch file.

Known bug 5.13, from [the work on large transactions](../large-transactions.md). It has two parts, and no script.

**Memory.** A connection chose where SQLite keeps its journals when it opened. So a script or a tied stream that began on a small database got `SQLITE_NOMEM` for a large UPDATE, however the database had grown.
The first fix changed to journals that spill between transactions. SQLite cannot do that within one that has written, so a transaction that itself grew the database still failed.
Every connection now has such journals from the start, and the switch is gone.

**Time.** A statement that cannot be run and replicated within `request_millis` gets `SQLITE_INTERRUPT`, or 504 if its commit was under way. That is the stated limit on time, and nothing was changed.
