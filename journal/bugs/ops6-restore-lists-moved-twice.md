# After a fleet's restore, a database that had just moved was in the usage list twice

- **Promise:** O33
- **State:** fixed
- **Test:** `BillingTest.aMoveWhoseSourceNeverFrozeIsNoDelete`
- **Cost:** None.

An independent test of restores found it. A database that moved in a fleet's last seconds had two rows with one `uuid` after the restore, one of them deleted. The sums were right.

**Cause.** The source's backup lacked the freeze. When the move's end came from the catalog, the source took the removal of a database that was not frozen for a delete.

**Fix.** The end of a move that succeeded always stores a stay that has moved away, which the edge joins with the next. So does a repeated removal, which does not say whether it
stands for a move or a delete. If no later stay is heard of, the edge asks the catalog.

**A try that failed.** Changing only the move's end. The script still failed, since a restored shard is told of it by a repeated removal.
