# The operator's job fails in a suspended organization

- **Promise:** The operator can still change anything
- **State:** open
- **Test:** `SuspendedAccountTest.theOperatorsJobStillRuns`, expected to fail
- **Cost:** none

The tester of jobs found it. Every database is listed as `failed`, with `FORBIDDEN`, and is unchanged.

**Cause.** `HostUsageGate` refuses all of a suspended account's SQL, and a job does not record who made or retried it. No fix was tried.
