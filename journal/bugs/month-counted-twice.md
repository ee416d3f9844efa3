# A lost ledger's recount counted some writes twice against a quota

- **Promise:** B11, B14
- **State:** fixed
- **Test:** `LostLedgerTest.writesThatAreReportedAfterTheMonthsRecountCountOnce`
- **Cost:** none

An independent tester found it in [the fix for a lost ledger's quotas](lost-ledger-forgets-hours.md). Organizations were refused at 600 of 1,000 rows.

**Cause.** The recount took the month's usage from the data shards, with writes that those had yet to report. The report then added them again.

**Fix.** The recount logs the usage from before the month, which no late report changes. The month is the ledger's own total less that.
