# A burst of calls for insights ran a node out of memory

- **Promise:** it is the database that took a resource that goes without
- **State:** fixed
- **Test:** `BudgetTest.reportsThatAreBeingGatheredCountAgainstTheirTenant`
- **Cost:** an organization's calls take turns at an edge, 12 at a time, and get 429 after waiting for 5 s

**Found by** the tester of overload. It took 2,000 calls with a read-only token. Pages of a job's results came close too.

**Cause.** What a call gathered was outside the edge's budget, and its answer was counted for nobody and never refused.

**Fix.** Insights, results and reduces reserve room in their tenant's share before they gather, and their answers count there until they have been sent.

**The first fix was wrong.** It let these reservations fill the whole share. A tester of the fixes asked for the insights of 100 empty databases at once: 40% got 429, and large answers to the organization's queries got 504. Reports now take turns, and have a smaller share than queries. `BudgetTest.manyReportsTakeTurnsAndLeaveRoomForTheirAccountsQueries` shows it.
