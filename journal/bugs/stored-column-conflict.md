# The upgrade silently skipped a row whose new stored value was taken

- **Promise:** D4, O19
- **State:** fixed, but for a stated limit
- **Test:** `IndexUpgradeTest.onlyARowWhoseNewValueIsTakenKeepsItsOldOne`, `noUpdateGivesARowAStoredValueThatIsTaken`; for what is left, `sql.KnownBugsTest`, expected to fail
- **Cost:** a table with such a conflict is updated up to nine times; not measured

An independent test of [that fix](streams-stored-column-upgrade.md) saw it once. `UPDATE OR IGNORE` skipped a row whose new value another row had, even if that row was about to give it up.
Where the column that it set was no input, the `REINDEX` failed instead, and with it every statement on the database.

The cheap `UPDATE` now runs under a savepoint, and is undone at a conflict. Up to four passes that set every column follow, so each row meets its constraints, and values that come free are taken.

A row that kept its old value could still be given the taken one by an `UPDATE` of another column, behind the index's back. [A trigger](streams-stored-column-upgrade.md) now refuses that.

**Left, and no fix is possible.** If two rows now compute one value, no state has both rows, the expression's values and the constraint. One keeps the value that was written, with a sound index, until its owner changes or deletes it.

So does the end of a chain that four passes do not undo. That has a right state, which passes without a bound would reach in quadratic time. It was not tried.

**In 0.4.0.** The SQL page states what is left as a limit. The plain libraries of 3.51.2 and 3.54.1 keep the old value too. The trigger has given way to [the check at the write](../stored-columns.md).
