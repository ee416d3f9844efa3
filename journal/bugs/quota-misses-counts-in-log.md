# A database's quota was not found used up until after its next request

- **Promise:** A limit takes effect within 5 s of being reached
- **State:** fixed
- **Test:** `DatabaseQuotasTest.countsThatWereInTheLogAtTheLastUseStillUseItUp`
- **Cost:** none

The tester of jobs read it from the code, and 150 tries did not show it. The simulator did, with disks that take up to 2 s to sync: 10 s after 30 rows had been read under a quota of 25, another read was served.

**Cause.** A database was judged only when it was used, by the logged counts and those not yet proposed. The ones in between were missed.

**Fix.** It is judged again once its counts are through the log.
