# A client that sent `COMMIT` and the next `BEGIN IMMEDIATE` in one request starved other writers

- **Promise:** D12, D9
- **State:** fixed
- **Test:** `WriteLockTest.aRequestThatCommitsAndBeginsAgainLetsTheWaitingWritersIn`
- **Cost:** the answer to such a `COMMIT` waits for the next transaction's lock, and is 504 if the leader is lost meanwhile

Found by an independent check of clients' records: single inserts waited 30 s beside one loader, and got `SQLITE_BUSY`.

**Cause.** The lock belongs to a connection for its whole turn, so the next transaction began without a look at the queue.

**Fix.** A turn that comes with the lock while others wait, and does not close its stream, cannot take the lock a second time. Its commit is published, and it queues like any other.
