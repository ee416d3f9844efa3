# A restored fleet counted databases that it did not have

- **Promise:** O33, U2
- **State:** fixed
- **Test:** OverrideTest.anAccountThatTheShardHasForgottenLosesItsSizes
- **Cost:** None beyond the recount.

An independent test of backups found it: one database was listed, four were counted, and the account was blocked.

**Cause.** A restored shard reported only the accounts that its backup knew. The ledger kept its totals for the others.

**Fix.** The [recount](ledger-override-uncounted-writes.md) gives the shard a total for every account that the ledger has from it. The script failed on 923f892 and holds after the fix.

Having the ledger drop a shard's older totals at once was set aside: sizes would fall to zero for a moment, and free accounts that are over their limits.

Each test named above was seen to fail with the fix switched off.
