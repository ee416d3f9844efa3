# On a detour, one account's large reads gave other accounts 503 and 504

- **Promise:** S15, B7
- **State:** fixed
- **Test:** `DetourTest.eachLegTakesTheAccountsShareOfItsLink`
- **Cost:** One more copy of a detoured answer, on each leg

An independent test of the core cut an edge off from a leader, and read 8 MB at 60 clients over slow links. Another account's `SELECT 1` failed 3 or 4 times in 100.

**Cause.** Three of a detour's four legs were sent as nobody's, so a link could not share its room by account.

**Fix.** A detour names its account, and each leg is charged to it.

The test failed before the fix. The tester saw the script fail, and it holds now.
