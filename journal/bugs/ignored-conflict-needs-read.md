# ON CONFLICT (u) DO NOTHING needed the right to read

- **Promise:** an `INSERT` needs `data_add`
- **State:** partly fixed
- **Test:** `TableTokensTest.namingTheColumnsOfAConflictToIgnoreReadsNothing`, which failed before
- **Cost:** none

**Found by** a tester of tokens for tables. Without the column's name, the same insert ran.

**Cause.** SQLite's authorizer reports a read of each column in a conflict's target.

**A wrong try.** We passed over one report for each named column. But our reports have no column, and repeats are merged, so it matched none.

**Fix.** If the insert has no query and sets off no other write, reports of reads of its own table are passed over. A real read still shows in its program, and `RETURNING` is judged apart.

**Left.** With a query or a writing trigger, the report may stand for a real use, so the right is still needed. The manual says so.
