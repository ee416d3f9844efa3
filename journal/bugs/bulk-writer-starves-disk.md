# One organization's backfill gave other tenants' creates and deletes 504

- **Promise:** A flood takes only its share of a node
- **State:** open
- **Test:** `e2e/known/long/bulk-writer-starves-disk.mjs`, expected to fail
- **Cost:** none

This round's first tester of the core found it, on disks of 125 MB/s. Large rows went to 200 databases, and 22 of another organization's 35 creates and deletes got 504.

**Cause,** as read from the code. All shards share one log, and `Pacing` counts the bytes that a peer has received, and not those that it has stored.

**Not tried yet.** Let `Pacing` count what a quorum has yet to store, and take turns by account. Moves pass `Pacing` by, and did the same on disks of 40 MB/s.
