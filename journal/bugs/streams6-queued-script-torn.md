# A script that had lost time to a restore was torn if it then waited for the lock

- **Promise:** C22, D9
- **State:** fixed
- **Test:** `host.copy.RestoreTest.norDoesOneThatWaitsForTheLockUntilItsTimeIsNearlyUp`
- **Cost:** none

An independent test of [that fix](core4-restore-tears-script.md) found it. The script got `SQLITE_BUSY` with 6 of its 100 statements applied.

**Cause.** A request that waits for the lock gets a last run 200 ms before its deadline, and that ended its protection.

**Fix.** It keeps its commits to itself in that run too.

**A try that failed.** A 503 in place of the last run broke D12, which has a writer that never gets the lock told `SQLITE_BUSY`.
