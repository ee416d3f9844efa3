# An organization's region did not keep its ledger shard there

- **Promise:** An organization with a region has its usage, limits and jobs kept there
- **State:** fixed
- **Test:** `PinsTest.anAccountsRegionHoldsItsLedgerThroughDrainsAndLossesUntilItIsDeleted`
- **Cost:** Such a region's shards wait with two replicas while it has no spare host. Organizations that release 0.4.0 created have no stored region.

An independent tester of backups found it. One of the region's three hosts was drained, and a job's script then lay on a disk in another region.

**Cause.** The region served only to choose the ledger shard, and was not stored. `Pins` knew only groups.

**Fix.** The account stores its region, the catalog indexes such accounts, and `Pins` counts them as it does groups. Restoring a lost region moves their pins too.
Reading also showed that a shard was held to the region of its home site, though it takes the pinned data of the region that its members are in. It is now held to the latter, if that is pinned.

An organization of 0.4.0 cannot be told from one that named no region. A group that is pinned to any site of its region protects it.

The region was at first stored only from level 5, which left out those made between an upgrade and its finalize. Release 0.4.0 passes the field on, so it needs no level.
