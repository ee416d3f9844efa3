# Over the limit, a DELETE that took a page was refused

- **Promise:** U13, U14
- **State:** fixed
- **Test:** `UsageTest.deleteThatTakesPagesWorksUnderEveryRestriction`, `UsageTest.deleteIsNoCoverForGrowth`
- **Cost:** an account over its limit can grow by what its deletes take

An independent test of usage saw `BLOCKED` for deletes from an indexed table, FTS5, an R-tree, and a parent with `ON DELETE SET NULL`. Any
rise of the pages in use was refused, and a database's `size_limit` did the same.

A transaction that only deletes and drops may now take 64 pages, and one more for each row that it writes. A full-text index stores a page
as a row, so its notes of what is gone pay for themselves. The transaction does not count as such if a trigger inserted or updated, or may
have done so in a virtual table, which holds rows in memory; nor if a write in it failed after changing rows, since SQLite keeps some of
those.

The first test failed on 923f892 and passes now; the second guards the allowance. The script was seen to fail there, and holds with the fix.
