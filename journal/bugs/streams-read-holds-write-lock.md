# A long SELECT kept the write lock that its request had used

- **Promise:** D11, D8
- **State:** fixed
- **Test:** `WriteLockTest.aLongReadAfterAWriteLetsTheNextWriterIn`, `aLongReadBeforeAWriteIsNotRunAgainUnderTheLock`
- **Cost:** a worker reads the clock once more at each report of progress; a request that has given up the lock gets 504 if its leader is lost during its read; not measured

Found by an independent test of streams. Beside one request with an INSERT and a SELECT of 5 s, another INSERT waited 3.2 s. With a SELECT of 18 s before the INSERT it waited 11.7 s, and the request ran out of time.

**Cause.** The lock was kept until a turn ended, and a turn is a whole pipeline. A request that met a taken lock was run again from its start with the lock, however long it had read.

**Fix.** Once a worker's turn has had the lock for 20 ms outside any write, and another writer waits, it hands its commits to the loop and goes on without the lock (`WorkerTurn`).
A request that has worked for 200 ms waits at its statement. The other INSERT now waited 20 and 61 ms.

**Set aside.** To end the turn at every commit that has a statement after it: `INSERT; SELECT last_insert_rowid()` would lose the answer that is stored with its commit, and so get 504 at a failover.
Never to run a long request again: a whole `BEGIN; SELECT; INSERT; COMMIT` would get `SQLITE_BUSY_SNAPSHOT` where it now succeeds. It is a writing transaction, and still runs again with the lock if it has the time.
