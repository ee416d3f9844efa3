# ALTER COLUMN left NULL in a NOT NULL column

- **Promise:** P17, D4
- **State:** fixed
- **Test:** `AlterColumnTest.rowsThatDoNotFitMakeItFail`
- **Cost:** not measured

The manual admitted it: queries and `integrity_check` then assumed that there was no `NULL`.
The cause and the fix are in [clients-retyped-index-corrupt](clients-retyped-index-corrupt.md).
