# One host's wrong clock ended a monthly quota

- **Promise:** Q1, Q4, Q6
- **State:** fixed
- **Test:** `DatabaseQuotasTest.oneFastClockDoesNotEndTheMonth`
- **Cost:** none

A review of the code and an independent tester of the core both found it. A leader's clock jumped past the month's end, and a quota that was used up allowed every write. A slow clock kept it on into the next month.

**Cause.** `HostUsageGate` compared the month's end with the host's own clock.

**Fix.** It goes by the time that the host's peers agree on.
