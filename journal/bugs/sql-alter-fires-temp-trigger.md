# A new default fired temporary triggers

- **Promise:** P17
- **State:** fixed
- **Test:** `AlterColumnTest.newTypeConvertsRowsAndKeepsWhatHangsOnThem`
- **Cost:** not measured

An independent test of SQL saw a temporary `UPDATE` trigger change rows. SQLite's switch for triggers leaves temporary ones on.
The cause and the fix are in [clients-retyped-index-corrupt](clients-retyped-index-corrupt.md). No statement now writes to the table under its own name.
