# One unreadable full-text table failed its whole database after the upgrade

- **Promise:** O17, O19
- **State:** fixed
- **Test:** `IndexUpgradeTest.whatCannotBeReadOrComputedIsLeftAlone`, `IndexUpgradeTest.fullTextTableWithoutItsTokenizerIsLeftAlone`, `ConversionTest.whatCannotBeReadOrComputedComesBack`
- **Cost:** an import does not check the index of an FTS4 table with `uncompress=`

An independent test of upgrades made an FTS4 table in 0.1.0 whose `uncompress=` function is missing. After the upgrade every statement failed, `DROP TABLE` too, and neither an export nor a dump could be imported.

The search for [old spellings](full-text-old-spelling.md) read every full-text table, and any error failed the upgrade. A table that cannot be read is now left alone, as is one with `uncompress=`.
Catching every error would have marked a database as done after a timeout or a disk error, so `UpkeepSql` tells those from errors that the data causes.

The same mistake was in `ComputedIndexes`: an `UPDATE` or `REINDEX` failed over a virtual column that cannot be computed for some row. Such an index or table is left alone too.
