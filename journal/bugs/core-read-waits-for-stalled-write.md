# A read that began with a comment waited for another request's commit

- **Promise:** A read does not wait for another request's commit
- **State:** partly fixed
- **Test:** `ObjectTest.aLoneReadDoesNotWaitForAnothersCommit`, `norDoesAPragmaThatOnlyReads`, `norOneThatCannotWriteNorACheck`; for what is left, `norAReadTransactionThatStaysOpen`, expected to fail
- **Cost:** none

An independent tester of the core found it. With every disk stalled and one write waiting, a `SELECT` was answered, but not after a comment such as sqlc sends.

**Cause.** A request gets the last stored version only if it looks like a read. That guess took the first word after white space, and knew no comments.

**Fix.** The guess passes over comments, and knows the pragmas that describe a database.

**Second fix.** The pragmas that check a database get the stored version too. So does a transaction that begins with libSQL's `BEGIN TRANSACTION READONLY` and reads in the same request.

**Left.** Pragmas that set something, and other transactions that stay open, still read the newest version and wait for it.

**Tried: the stored version for a plain `BEGIN`.** The test that is expected to fail then passed. But `aTransactionThatReadsBesideASlowCommitCanStillWrite` failed, since the transaction's later write was stale.
When such a transaction reads, nobody knows whether it will write. It must either see the commit under way, and wait for it, or not see it, and be unable to write. A wait is the lesser harm.
