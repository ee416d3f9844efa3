# An edge that was cut off from the ledger served a suspended organization's exports

- **Promise:** Q9
- **State:** fixed, but for a limit
- **Test:** `SuspendedAccountTest.aLeaderRefusesItsTokensAnExportOrARestoreButNotTheOperator`
- **Cost:** A grant has one more field, which release 0.4.0 ignores.

A review of the manual found it.

**Cause.** A database's leader checked the suspension for queries. For exports, restores in place and listeners, only the edge did.

**Fix.** The leader checks those too. The operator's grants name no token, and pass.

**The limit.** A leader that is itself cut off from the ledger goes by what it last heard. It cannot tell that from a ledger that is down, and refusing then would stop every tenant's queries.
