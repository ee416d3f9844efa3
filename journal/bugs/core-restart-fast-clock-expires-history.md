# Two hosts that started with a fast wall clock destroyed history at once

- **Promise:** U25
- **State:** fixed
- **Test:** `HistoryTest.hostsThatStartWithFastClocksExpireNothingEarly`, `historyStillExpiresAfterTheFleetHasBeenOff`
- **Cost:** After two of a shard's hosts have been down, history outstays its period by that time, or by one period at most

An independent test of the core found it in the round's first session. `HistoryClock` followed a jump ahead only slowly, but took whatever the clock said at its start.

Each host now stores the time that it has reached, and goes on from there after a start. That alone would keep history for months after a weekend with the fleet off. So a host's clock
counts again once the host has been up for the history period: all that came before its start is then too old, whatever any clock says. The first test failed before the fix.

A host with an empty disk, or at its first start of this release, has no stored time, and still believes its clock.
`BillingTest` had used just this to make history expire, and now waits for the period.
