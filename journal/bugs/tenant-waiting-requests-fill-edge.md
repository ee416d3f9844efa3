# One tenant's waiting writes took all of an edge's room for requests

- **Promise:** S15, D9
- **State:** fixed
- **Test:** `BudgetTest.accountWhoseRequestsWaitLeavesRoomForItsOwnSmallOnesAndAnothersLarge`
- **Cost:** one account may hold 85 MiB of requests at an edge, each counted once; it was 128 MiB, each counted twice over HTTP

Found by an independent test of what one tenant can do to others. 70 inserts of 1 MB waited for their own lock, and another tenant's got 429.

**Cause.** The edge had one count for all accounts' requests, and kept each body beside its decoded form until the answer.

**Fix.** Requests count by account. Large ones may hold twice what they leave free, and small ones three times, so a `COMMIT` still gets in. A body is released once it is decoded.

The script failed on 923f892 and passes with the fix. The test uses the new calls, so it could not be run without the fix.
