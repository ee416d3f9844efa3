# A burst of calls for insights ran a node out of memory

- **Promise:** it is the database that took a resource that goes without
- **State:** fixed
- **Test:** `BudgetTest.reportsThatAreBeingGatheredCountAgainstTheirTenant`
- **Cost:** past about 40 at once for one database, such calls get 429

**Found by** the tester of overload. It took 2,000 calls with a read-only token. Pages of a job's results came close too.

**Cause.** What a call gathered was outside the edge's budget, and its answer was counted for nobody and never refused.

**Fix.** Insights, results and reduces reserve room in their tenant's share before they gather, and their answers count there until they have been sent.
