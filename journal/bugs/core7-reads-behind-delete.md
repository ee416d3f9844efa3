# A deleted database's last reads were missing from its usage

- **Promise:** U5, B11
- **State:** fixed
- **Test:** `BillingTest.readsThatAreLoggedJustBehindADeleteStayItsOwn`
- **Cost:** A leader remembers its last 1,024 deletes for 30 s

An independent test of the core saw `rows_read` by database 0.45% below the organization's under deletes, with no fault, and guessed the cause. There is no script.

**Cause.** At a delete the leader logs the reads that it still holds. Those that it had proposed behind the delete found no record, and counted only for the account.

**Fix.** When such a count is applied, the leader logs it again for the deleted database. A leader that crashes just then [loses it](usage-reads-lost-in-failover.md), like its last second's.

The test gave 180 for 200 before the fix.
