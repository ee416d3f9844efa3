# Transactions that waited for the write lock had no bound on their memory

- **Promise:** A node stays within its memory
- **State:** fixed
- **Test:** `HeldMemoryTest.transactionsThatWaitPastTheirShareAreRefusedAndNoOtherIs`
- **Cost:** Each request of an open transaction takes two more locks, twice

The tester of limits left transactions waiting on a database of 1,500 tables. Each kept 7 MiB, and the host held 6,169 MiB of a budget of 4,096.

**Cause.** A connection was counted only while its stream was idle, and its first 8 MiB were free.

**Fix.** The thread that ends a turn charges the statements' pool for the connection that it leaves, or rolls it back. The charge lasts until the stream is idle or the connection has been closed, since closes queue behind other turns.
