# A libSQL replica kept a successful write to itself, and never synced again

- **Promise:** acknowledged writes survive
- **State:** fixed, from level 7
- **Test:** "never stay in the replica" in `e2e/src/sync.test.ts`, and two tests of the mark in `SyncPlansTest`
- **Cost:** each existing replica fetches one more page, and no program can write to a replica's file

**Found by** a tester of clients. `executeMultiple("PRAGMA journal_mode = WAL; INSERT …")` succeeded, the server never got the row, and every later sync threw `WalConflict`.

**Cause.** The client runs a script locally if its parser lacks one of the statements.

**Fix.** The replica's page 1 has a write version of 3, so SQLite takes the file as read-only. An upload takes the mark away.

The tester's trial set that byte on every page 1 that an edge sent. That has two holes. A replica of an idle database gets no page. And a replica that has stored a step without noting so compares the repeat byte for byte, so a repeat across the upgrade would conflict for good.
So each step records whether it has the mark, and a replica whose last step lacks it gets one more. That step has only page 1. Sending every page would also mend replicas that are already wrong, but every replica would download its database at the finalize, and lose its only copy of those writes.
