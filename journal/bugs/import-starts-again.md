# An import of 10 GiB gets 503

**Open.** Nothing is lost: the database stays empty, and the client is told so.

**Found by** the first imports of nearly the largest size, 10.6 GB. Both failed. Three hosts shared twelve cores, with their folders in memory and a backup to a bucket. An import of 3.2 GB passed.

**Cause.** A new leader knows nothing of an import under way, so the edge starts again from page 1, and gives up after four attempts. In the run that was traced:

1. After 6.7 GB, the leader took its disk for hung, and handed its shards over. RocksDB logged stalls for its flushes on that host, which was also the import's edge, and level 0 reached 39 files.
2. The second attempt ended 30 s later, when the shard went back to its preferred leader. A planned hand-over waits for long requests, but not for imports.
3. That leader hung again after 2.5 GB, and the fourth attempt failed about 20 s later, when shards were returning to it.

So each stall costs two attempts. The machine's host was taking CPU time in that run, but not in the first, which has no trace.

**Nothing was tried,** since it was found minutes before the code was frozen. More attempts would not help, as each starts from nothing. These would:

- Let a new leader take up the staged parts, which are in the replicated state already. That also covers failovers.
- Let a planned hand-over wait for an import, within a bound.
- Pace an import by its store, as [was tried for the disk's peak](../cold-store.md#a-bulk-loads-peak).

**Test.** `LostUploadTest.oneWhoseLeaderChangesGoesOnWhereItWas` is expected to fail.
