# A STRICT table of 0.1.0 with a mistyped virtual column could be neither read whole nor dumped

- **Promise:** O17, O19
- **State:** partly fixed
- **Test:** `IndexUpgradeTest.whatCannotBeReadOrComputedIsLeftAlone`, `ConversionTest.whatCannotBeReadOrComputedComesBack`; for what is left, `sql.KnownBugsTest.anOlderStrictTableWithAMistypedVirtualColumnCanBeRead`, expected to fail
- **Cost:** none

An independent test of upgrades saw it once. SQLite 3.40 did not hold generated columns to a `STRICT` table's types. 3.54 does whenever it computes one, so `SELECT *` and the dump failed,
and with an index on the column so did the upgrade, and with it every statement.

The database now opens, and its export and dump are imported with the same values. The dump defines the table without `STRICT` until its rows and indexes are in.

**Left.** A statement that computes the column for such a row still fails, and names it. The check is in SQLite's code for the column, and no setting turns it off. Two changes to the tenant's schema were weighed, and neither made.
As `ANY`, the column no longer converts, so sound rows give `'2'` for `2` and comparisons change with no error. Without `STRICT`, reads are as before, but the table takes values that the app relies on it to refuse.
