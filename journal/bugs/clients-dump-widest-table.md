# A table of 2,000 columns could not be dumped

- **Promise:** P22
- **State:** fixed
- **Test:** `ConversionTest.widestTableIsDumpedWithItsRowids`
- **Cost:** a second scan of tables with a hidden rowid; not measured

An independent test of the clients saw the connection break. The rowid was selected as column 2,001, past the limit of SQLite's build. It now has a query of its own.

The script failed on 923f892 and holds now.
