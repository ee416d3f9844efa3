# ALTER COLUMN could not retype a column of a table with 2,000 columns

- **Promise:** P17
- **State:** fixed
- **Test:** `AlterColumnTest.theWidestTableIsRetypedAndKeepsItsRowids`
- **Cost:** such a table's rows are written twice

A lead of an independent test. The statement failed with "too many columns in result set", and changed nothing.

**Cause.** The rows are copied by one query, in which the rowid was column 2,001.

**Fix.** If the query does not fit, the changed column is left out of it, and follows in an `UPDATE`. The test failed before.
