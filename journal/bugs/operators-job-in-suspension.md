# The operator's job failed in a suspended organization

- **Promise:** The operator can still change anything
- **State:** fixed
- **Test:** `SuspendedAccountTest.theOperatorsJobStillRuns` and `theOperatorCanRetryWhatTheSuspensionFailed`
- **Cost:** The fix needs level 5.

The tester of jobs found it. Every database was listed as `failed`, with `FORBIDDEN`, and was unchanged.

**Cause.** `HostUsageGate` refused all of a suspended account's SQL, and a job did not record who had made or retried it.

**Fix.** A job records whether the operator started its present round, and a reduce says who asks. The gate then passes over the suspension, and still applies quotas and rate limits.
