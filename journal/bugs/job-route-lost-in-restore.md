# A job hung on a route that a restore had lost

- **Promise:** a job reaches every database that exists, and skips only those that are deleted
- **State:** fixed
- **Test:** `JobsTest`
- **Cost:** one look at a routing replica for each deleted target

**Found by** an independent test, which restored a whole fleet while jobs ran and databases moved. In two runs of three, a job stayed `running` for good.

**Cause.** The ledger's backup was newer than the catalog's, so a target kept the route of a move that the restored fleet had never made. Its shard waited for that route to arrive. By the code, a later create on the shard would have ended the wait, and the live database would have been skipped as deleted.

**Fix.** A shard no longer decides why it lacks a target. The ledger's leader asks the catalog about each such target, and either gets its route or learns that it is deleted.
