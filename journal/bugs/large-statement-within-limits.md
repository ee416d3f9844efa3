# A large statement failed, though it was within the limits on size

- **Promise:** D8, D9
- **State:** partly fixed
- **Test:** `SpillTest.streamThatBeganOnASmallDatabaseSpillsOnceThatHasGrown`; for what is left, `session.KnownBugsTest.aTransactionSpillsOnceItHasGrownASmallDatabase`, expected to fail
- **Cost:** on a worker, one look at a small database's length before each statement outside a transaction; not measured

Known bug 5.13, from [the work on large transactions](../large-transactions.md). It has two parts, and no script.

**Memory.** A connection chose where SQLite keeps its journals when it opened. So a script or a tied stream that began on a small database got `SQLITE_NOMEM` for a large UPDATE, however the database had grown.
It now changes to journals that spill, before its first transaction on a database of over 8 MiB.

SQLite cannot change that within a transaction that has written. One that itself grows a small database, and then rewrites more than `query_memory_bytes` of it in one statement, still gets `SQLITE_NOMEM`, which names that limit.
To give every connection such journals would close that, and would put calls into Java on every small write. It was not tried.

**Time.** A statement that cannot be run and replicated within `request_millis` gets `SQLITE_INTERRUPT`, or 504 if its commit was under way. That is the stated limit on time, and nothing was changed.
