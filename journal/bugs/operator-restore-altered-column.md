# backup restore refused a database with a NULL in a NOT NULL column

- **Promise:** O30, D4
- **State:** fixed
- **Test:** `ConversionTest.rowsThatNoLongerFitTheirTableComeBackAsTheyAre`
- **Cost:** not measured

An independent test of the operator's tools found it. `ALTER COLUMN` now [refuses to make that state](clients-retyped-index-corrupt.md), and an import
[takes it](clients-backup-not-restorable.md). The script failed on 923f892 and holds now.
