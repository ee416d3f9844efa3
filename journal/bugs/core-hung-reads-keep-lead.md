# A leader whose disk hung on reads kept its shards

- **Promise:** A shard serves while two of its three voters are up, and the status names what is stuck
- **State:** fixed
- **Test:** `DiskProbeTest`, `ReadWatchTest`
- **Cost:** Two updates of a counter around each call that reads from RocksDB. That was not measured.

An independent tester of the core found it, by making reads of one host's table files hang. Queries failed after 30 s, the host went on leading, and the status was clean.

**Cause.** Only syncs counted as a sign of a hung disk. Pages are read on workers, so the loop went on sending heartbeats.

**Fix.** The store counts its reads that are under way, and one that lasts 8 s marks the disk as hung.
A probing read was set aside: caches would answer it, and a bad sector hangs only the reads that touch it.
