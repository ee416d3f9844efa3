# Transactions that waited for the write lock had no bound on their memory

- **Promise:** A node stays within its memory
- **State:** fixed
- **Test:** `HeldMemoryTest.transactionsThatWaitPastTheirShareAreRefusedAndNoOtherIs`
- **Cost:** Each request of an open transaction takes two more locks, twice

The tester of limits left transactions waiting on a database of 1,500 tables. Each kept 7 MiB, and the host held 6,169 MiB of a budget of 4,096.

**Cause.** A connection was counted only while its stream was idle, and its first 8 MiB were free.

**Fix.** The thread that ends a turn charges the statements' pool for the connection that it leaves, or rolls it back. The charge lasts until the stream is idle or the connection has been closed, since closes queue behind other turns.

**The first fix spared a request that had committed,** and a new tester used that. 750 pipelines each wrote, waited, grew by eight temporary tables and waited again. The host held 4,535 MiB, and the overdraft gave 429 to every tenant's `BEGIN`.
Such a request now has the largest share, and past it answers with what it has done. Quiet databases and modest accounts have room beyond an overdraft. The tester's script then peaked at 1,381 MiB. `HeldMemoryTest` has both cases.
