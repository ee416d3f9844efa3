# A dump could not be imported if a failing virtual column was named like a type or function

- **Promise:** P22, P24
- **State:** fixed
- **Test:** `ConversionTest.dumpComesBackWhateverItsFailingColumnIsCalled`
- **Cost:** none

An independent test of [that fix](ops3-dump-virtual-column.md) found it. The dump's upload got 400, "malformed JSON".

**Cause.** Any word of an earlier generated column was taken for a reference to the failing one, so that was not left out while the rows loaded.

**Fix.** `GeneratedColumns.inputs` asks SQLite whether the expression compiles without the column. To skip the words before a bracket or after `AS` would have missed keywords, such as a column `end` beside a `CASE`.

A virtual column that is too big to compute failed the dump itself. `SQLITE_TOOBIG` now counts there as caused by the row.
