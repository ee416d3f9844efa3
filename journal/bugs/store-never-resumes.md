# A store whose flush had met a full disk never resumed, though the room was back

- **Promise:** O20, F3
- **State:** fixed
- **Test:** `DiskSpaceTest.aStoreThatKeepsReclaimingResumesAfterItsDiskWasFull`
- **Cost:** After a compaction has failed, deleted space comes back up to 15 s later.

It was found in the log of a failed try at [core5-catch-up-overfills-disk](core5-catch-up-overfills-disk.md). The store waited for room for 105 s with 292 MiB free, and it stops the node after 120 s.
That looked like compactions that needed more room. But all 137 errors named the same file: it was one error, which RocksDB never cleared.

**Cause.** RocksDB resumes only once its background work has ended, and it sleeps a second after each flush that it refuses meanwhile. A host that is short of room asks for a sweep every second,
and each compaction starts with a flush. So the queue never emptied.

**Fix.** After a failure, no sweep starts for 15 s.

The test points the next tables at `/dev/full`. Without the fix, RocksDB's log showed 149 refused flushes in 150 s and no recovery, and the run was ended there. With it, the test takes 22 s.
