# After the override of a ledger shard, usage and blocks were wrong for good

- **Promise:** B11, B13, B15, B16, U2, U12, O25
- **State:** fixed
- **Test:** OverrideTest.anOverriddenLedgerShardGetsItsTotalsBackAndFreesWhomItHadBlocked, OverrideTest.anOverriddenLedgerShardNeverGivesOutWhatItsOldCopyHad
- **Cost:** For 3 s after the override or restore of a ledger shard, its calls for usage wait and its blocks do not change.

An independent test of the ledger found it: 101 writes became 1, one account stayed blocked and another grew freely.

**Cause.** Hosts were told to report again only if no copy was left. Nodes also kept a set of blocked accounts whose version the ledger had lost.

**Fix.** The ledger's era travels with every answer about quotas, and a host that sees it rise reports everything. After 3 s the leader logs a version above all of earlier eras,
so every node takes the whole set. A report with no news is confirmed only by a proven leader. The script failed on 923f892 and holds after the fix.

**A try that failed.** At first the new version was logged at once, and was itself the signal. The script still failed: nodes took the old copy's set, and blocked an account that had freed its space.

**What is left.** A data shard that is down for longer than the 3 s has its old total, or none, until it is back. What the lost entries had filed by hour falls in the hour of the override.

Each test named above was seen to fail with the fix switched off.
