# A read that began with a comment waited for another request's commit

- **Promise:** A read does not wait for another request's commit
- **State:** partly fixed
- **Test:** `ObjectTest.aLoneReadDoesNotWaitForAnothersCommit`, `norDoesAPragmaThatOnlyReads`; for what is left, `norAReadTransactionThatStaysOpen`, expected to fail
- **Cost:** none

An independent tester of the core found it. With every disk stalled and one write waiting, a `SELECT` was answered, but not after a comment such as sqlc sends.

**Cause.** A request gets the last stored version only if it looks like a read. That guess took the first word after white space, and knew no comments.

**Fix.** The guess passes over comments, and knows the pragmas that describe a database.

**Left.** Other pragmas, and a transaction that stays open, still read the newest version and wait for it. We set aside giving such a transaction the stored version, by reasoning: a later write of it would then fail as stale whenever a commit had been under way.
