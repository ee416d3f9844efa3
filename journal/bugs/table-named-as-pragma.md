# A table named pragma_index_list stopped a database after an upgrade of SQLite

- **Promise:** O19, D4
- **State:** fixed
- **Test:** `IndexUpgradeTest.whatTheIntegrityCheckMissesIsRebuiltToo`, `AlterColumnTest.tablesMayHaveTheNamesOfPragmaFunctionsOrOfNumbers`
- **Cost:** none

An independent test saw it once: every statement failed. A table hides the pragma function of its name, which the upgrade's query needed. `ALTER COLUMN`
and dumps used such functions too. All now name them as `temp.pragma_…`, which passes over the main database's tables.
