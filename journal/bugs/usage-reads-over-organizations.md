# After a crash, `rows_read` by database was more than the organization's

- **Promise:** U5
- **State:** fixed
- **Test:** `BillingTest.theLastReadsOfADatabaseThatLeavesCountForItsAccountTooAfterACrash`
- **Cost:** One more log entry for a move or a delete of a database that was read in the last second

An independent test of the operator's tools left it as a lead. Crashes alone kept the two equal. Three moves, each followed by a kill of the source's leader, left the databases' sum at 1,155,100 and the organization's at 1,152,500. Both were under the 1,193,700 that were read.

**Cause.** A freeze or a delete logs the database's last reads at once, while the account's waited for the next second's entry. A crash in between lost only those.

**Fix.** The accounts' reads are logged first. Both cases of the test failed before. A crash [still loses the last second's](usage-reads-lost-in-failover.md), so the databases' sum can be the lower: the same run now ends at 1,648,700 against 1,654,100.
