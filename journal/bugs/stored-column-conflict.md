# The upgrade silently skipped a row whose new stored value was taken

- **Promise:** D4, O19
- **State:** partly fixed
- **Test:** `IndexUpgradeTest.onlyARowWhoseNewValueIsTakenKeepsItsOldOne`; for what is left, `session.KnownBugsTest.anOlderUniqueStoredColumnHoldsWhatItsExpressionGives`, expected to fail
- **Cost:** a table with such a conflict is updated up to nine times; not measured

An independent test of [that fix](streams-stored-column-upgrade.md) saw it once. `UPDATE OR IGNORE` skipped a row whose new value another row had, even if that row was about to give it up.
Where the column that it set was no input, the `REINDEX` failed instead, and with it every statement on the database.

The cheap `UPDATE` now runs under a savepoint, and is undone at a conflict. Up to four passes that set every column follow, so each row meets its constraints, and values that come free are taken.

**Left.** If two rows now compute one value, no state satisfies both the expression and the index. One keeps its old value, with a sound index, and the host logs it; so does the end of a chain that four passes do not undo. Failing the upgrade would lock the tenant out of the only place to mend it.
