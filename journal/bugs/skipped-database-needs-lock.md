# A migration waited for the write lock of a database that it was to skip

- **Promise:** A database with another `user_version` is skipped
- **State:** fixed
- **Test:** `JobsTest.aDatabaseAtAnotherVersionIsSkippedWithoutItsWriteLock`
- **Cost:** One more statement on each database.

The tester of jobs saw a busy database at another version listed as `failed`.

**Cause.** The version was read only after `BEGIN IMMEDIATE`.

**Fix.** It is read before that too.
