# A new default was refused for rows that already broke a foreign key

- **Promise:** P17
- **State:** fixed
- **Test:** `AlterColumnTest.onlyReferencesThatItWouldBreakStopIt`
- **Cost:** not measured

An independent test of SQL saw it once. The `UPDATE` that stored the old default checked the key. Now only references that the change
itself would break refuse it; see [clients-retyped-index-corrupt](clients-retyped-index-corrupt.md).
