# Over the storage limit, a replica's deletes could not be pushed

- **Promise:** reads and deletes always work
- **State:** fixed
- **Test:** `PushTest.whereNothingMayGrowAPushMayDeleteOrFreePages`
- **Cost:** a push that frees pages passes whatever else it writes

**Found by** an independent tester of the core. Each push of a `DELETE` got `BLOCKED` if it was the replica's first, or if an insert had been refused before it.

**Cause.** A push makes the table of marks and writes its own, and both counted as the tenant's growth. A replica also sends a refused insert again, before the delete of its row.

**Fix.** Those two steps count as deletes, so they may take the few pages that a delete may. A push that frees pages is let through, as a delete with triggers is.
