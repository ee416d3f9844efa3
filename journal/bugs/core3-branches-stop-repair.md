# Branches counted at full size, so a drain never found room

- **Promise:** O4, O7, F21
- **State:** fixed
- **Test:** `FullDisksTest.pagesThatBranchesShareNeedRoomOnlyOnce`
- **Cost:** One estimate by RocksDB every 4 s, off the loop, for each shard of over 64 MiB that a host leads.

An independent test of the core found it in [the fix for overfilled hosts](ledger-replica-overfills-host.md), before any release. A database of 40 MiB with 40 branches counted as 1,653 MiB, and a drain waited for good.

**Fix.** The leader also reports what the shard takes in its tables. A copy needs the smaller of the two figures, with a margin on the measured one for what has not reached the tables yet.
