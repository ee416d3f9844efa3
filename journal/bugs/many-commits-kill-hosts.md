# Writes of under 1 MiB to many databases at once ended the hosts

- **Promise:** A node stays within its memory
- **State:** fixed
- **Test:** `HeldMemoryTest.commitsToManyDatabasesWaitForRoomAndLetOthersPass` and `aCommitIsChargedBeforeTheLoopHearsOfIt`
- **Cost:** An account's writes wait while it has about 170 MiB of commits on a host

The tester of limits had one organization insert 900 KB into each of 2,000 databases. Two of three hosts ended with `OutOfMemoryError`.

**Cause.** A database with no backlog could always commit, whatever the node held, and a commit's first MiB drew on no pool. The backlog was also counted on the loop, which lags far behind 64 workers.

**Fix.** The backlog is a pool with shares, and weighs a commit's pages, entries and table names. A worker charges it as SQLite commits. A writer whose tenant has its share waits for the lock. See [One pool of heap](../one-heap-pool.md).
