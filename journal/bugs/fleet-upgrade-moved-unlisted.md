# A database that 0.1.0 moved was missing from the usage by database

- **Promise:** U9, U10, O17
- **State:** fixed
- **Test:** None of its own. OverrideTest.usageByDatabaseHasOneThatTheLedgerHasNotHeardOf covers the edge.
- **Cost:** A new leader reads one record for each account, off the loop. Not measured.

An independent test of the fleet's operations found it: the list gave 200 with no database.

**Cause.** The edge asked only the shards that had sent the ledger a total, and a move of format 1 made none at its target.

**Fix.** A new leader logs a total of zeros for each account that has a record and no total. The edge [also asks routing](usage-new-database-unlisted.md). The script failed on 923f892 and holds after the fix.
