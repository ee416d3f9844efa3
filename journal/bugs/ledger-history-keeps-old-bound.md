# History stayed far over its bound after the account's storage fell

- **Promise:** U25
- **State:** fixed
- **Test:** `HistoryTest.theBoundFallsWithTheAccountsStorage`
- **Cost:** None seen

An independent test of usage and limits found it. `HistoryTrimmer` compared an account's history with the bound of its last pass, and nothing lowered that
bound when a database was deleted. It now moves the remembered bound with the storage in the running total. The test failed without the fix, and the script holds.

A move away does not change the running total, so the bound follows that only at the next pass.
