# A leader whose disk stalled took writes into its heap until it died

- **Promise:** F3, O26
- **State:** fixed
- **Test:** `HealingTest.aLeaderWhoseDiskStallsKeepsLittleUnsyncedAndHandsOver`
- **Cost:** Writes wait while 24 MiB are unsynced. A node where that lasts 1.5 s gives its shards away for 5 minutes.

An independent test of disks found it. Two followers commit without the leader, and nothing waited for the leader's own sync, so its open frame grew without bound.

Proposals now stay out of the log while that frame has over 24 MiB, and the leader hands over if that lasts. They have then never been logged, so the edge sends them
to the successor. The test failed before the fix. The script held: 800 MiB of writes, with 21 MiB unsynced at most.
