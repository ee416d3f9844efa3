# Computing a stored column again broke its table's CHECK

- **Promise:** D4, O19
- **State:** fixed
- **Test:** `IndexUpgradeTest.noStoredColumnGetsAValueThatBreaksACheck`
- **Cost:** one more `quick_check` of a table with a stored column and a `CHECK`; not measured

**Found by** an independent test of upgrades, before any release. After an upgrade or an import, `integrity_check` said `CHECK constraint failed` of a sound table.

**Cause.** [The fix](streams-stored-column-upgrade.md) sets one cheap column, and took the `UPDATE`'s success for proof. SQLite tests only the `CHECK`s on what a statement sets.

**Fix.** The table is checked again under the savepoint. If it fails, the work is undone, and goes on as for any other constraint.
