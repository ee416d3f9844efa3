# Committed writes left the usage after a restore or an override

- **Promise:** B11, U2, U9
- **State:** fixed, but for a limit
- **Test:** OverrideTest.writesBeforeAndAfterAnOverrideAreEachCountedOnce, OverrideTest.sizesAreRightAfterAShardHasForgottenMovesBothWays; for what is left, `e2e/known/usage-lost-writes-leave.mjs`, expected to fail
- **Cost:** None beyond the recount.

The manual stated it (known bug 2.6), against the brief. It also took off writes that a database still held, if that had moved away from the lost shard.

**Cause.** The shard's new total replaced the one that the ledger had.

**Fix.** In the [recount](ledger-override-uncounted-writes.md) the shard adds what the ledger had counted beyond its own counts at the era's start.
It files that under the account and the hour, so the sum by database still equals the organization's. Keeping the difference in the ledger was set aside: a later loss of the ledger would lose it.

**What is left.** A write that the shard lost before the ledger had counted it, or that both lost, is recorded nowhere.

**No fix is possible for that.** Take two runs that differ only in one write, made while the backup's store is out of reach. It must be acknowledged, since no query waits for the store (O28), and
counted in the one run only (U2). Then all of the fleet's disks are lost. The store has the same bytes in both runs, so a restore gives both the same count. The same holds for one shard whose
disks are lost while it is cut off from the ledger (B13 lets it take writes then). The write itself is [lost too](backup-last-seconds.md), so the count agrees with the data that is left.

Each test named above was seen to fail with the fix switched off.
