# A new default rewrote other columns' values

- **Promise:** P17, D4
- **State:** fixed
- **Test:** `AlterColumnPropertyTest`, `AlterColumnTest.rowsThatDoNotFitMakeItFail`
- **Cost:** not measured

An independent test of SQL changed a text column to an integer, and gave another column a default. `'00501'` became 501, and went missing from its index.
The cause and the fix are in [clients-retyped-index-corrupt](clients-retyped-index-corrupt.md). The change of type is now refused.
