# A host that is cut off from the ledger allows a whole rate limit by itself

- **Promise:** An organization has one rate limit
- **State:** open
- **Test:** `RateLimitsTest.alsoWhileOneIsCutOff`, expected to fail
- **Cost:** none

A review of the manual found it.

**Cause.** The ledger gives a silent host's part to the others after 1.5 s. That host takes the whole limit after 30 s.

**No fix keeps both promises.** Neither side can tell a partition from the other's death. If the other is dead, this side has all the requests, and must allow the whole limit or refuse a tenant who is within it.
If both do so in a partition, together they allow twice the limit. Keeping the last parts would swap this for wrong refusals that last as long as a host or the ledger is down.

**That was tried.** With the host and the ledger both keeping the last parts for good, the test above passed. But a tenant with a limit of 50 whose requests all went to one side was allowed 25 a second, on either side.
`RateLimitsTest.theSideThatGetsAllRequestsAllowsTheWholeLimit` now guards that case.
