# Rows that a trigger left under `OR FAIL` escaped a key in a transaction

- **Promise:** D24
- **State:** fixed
- **Test:** `KeysInTransactionsTest.soDoesOneOnAStatementThatFailedAndLeftItsTriggersRows`
- **Cost:** none

An independent test of [keys in transactions](clients5-key-in-transaction.md) repeated a keyed `INSERT OR FAIL` whose trigger stopped at its second row. The first was there twice.

**Cause.** A key counted only if `total_changes()` had risen, and SQLite leaves out a trigger's statement that stops halfway.

**Fix.** A failed statement that keeps its changes also counts by the rows that were seen to change.

The test failed before the fix. The tester saw the script fail, and it holds now.
