# ON CONFLICT (u) DO NOTHING needed the right to read

- **Promise:** an `INSERT` needs `data_add`
- **State:** open
- **Test:** `TableTokensTest.namingTheColumnsOfAConflictToIgnoreReadsNothing`, expected to fail
- **Cost:** none

**Found by** a tester of tokens for tables. Without the column's name, the same insert ran.

**Cause.** SQLite's authorizer reports a read of each column in a conflict's target.

**A wrong try.** We passed over one report for each named column. But our reports have no column, and repeats are merged, so it matched none.

**Built, and taken out.** If the insert had no query and set off no other write, we passed over all reports of reads of its own table, and relied on its program to show real ones.
A tester then had a trigger's `RAISE` show the new row's default to a token that only adds, since a use of `NEW` opens no table. A needless refusal is better than that.

**Left.** The manual names the right. `ON CONFLICT DO NOTHING`, with no column, needs none.
