# A second connection to a replica's file took it back in time, or was stuck

- **Promise:** a sync brings every acknowledged write, and a forgotten replica recovers by itself
- **State:** fixed, unless the syncs overlap or one has idled very long
- **Test:** `SharedFileTest`, and "serves a second connection" in `e2e/src/sync.test.ts`
- **Cost:** A connection or a copy that is forgotten costs the others a whole download too.

**Found by** a tester of the clients. An idle worker's sync took a shared file from version 24 back to 11. After 40 writes of another worker, an idle one got `WalConflict` for good, and its writes were applied though they threw.

**Cause.** Each connection keeps its own place, and all share one log. We repeated an ended generation's steps one by one, and the client appended those old pages to the next generation's log. A forgotten place got the whole database under frame numbers that the log already had.

**Fix.** See [the design](../shared-replica-files.md). What is left is in the client: two syncs that overlap, as in `e2e/known/replica-file-shared-at-once.mjs`.

**Still open.** A tester of the fix found that a connection which has idled for over 256 generations is taken for another replica. The two then have a log each in one file, and 67 of 200 writes in turn threw, though no read was wrong. `e2e/known/long/idle-connection-splits-replica-log.mjs` shows it. A longer reach would join more unrelated replicas. Keeping one step in every 256 generations was not tried.
