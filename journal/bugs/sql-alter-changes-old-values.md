# ALTER COLUMN changed what old rows read as

- **Promise:** P17
- **State:** fixed
- **Test:** `AlterColumnPropertyTest`
- **Cost:** not measured

An independent test of SQL saw rows from before `ADD COLUMN` take a new default or type, and a large integer lose its last digit.
The cause and the fix are in [clients-retyped-index-corrupt](clients-retyped-index-corrupt.md).
