# A ledger shard that was founded anew never got its totals back

- **Promise:** O25, B11, B13, U2, U10
- **State:** fixed
- **Test:** OverrideTest.anOverriddenLedgerShardGetsItsTotalsBackAndFreesWhomItHadBlocked, LongOutageTest.aLedgerShardThatIsFoundedAnewCountsAndBlocksAgain
- **Cost:** See the main entry.

An independent test of the ledger found it, with one slow disk during the override.

**Cause.** The order to report again was sent once, and only if all three founders answered in 800 ms.

**Fix.** That order is gone. Hosts [see the ledger's era](ledger-override-of-ledger.md) in the answers that they get every 400 ms. The script failed on 923f892 and holds after the fix.

The first test was seen to fail with the fix switched off.
