# An import renumbered the rowids of a file in the legacy format

- **Promise:** P19, D4
- **State:** fixed
- **Test:** `ConversionTest.repackedFileKeepsItsFormatAndItsRowids`
- **Cost:** none

An independent test of clients found it. A file with schema format 1, pages of 1,024 bytes and a `DESC` index was imported with other rowids, so its `content=` full-text index gave the wrong rows.

**Cause.** `VACUUM INTO` keeps rowids only while it can copy a table's b-trees as they are. The legacy format ignores `DESC` and the copy did not, so their indexes differed, and SQLite inserted the rows anew.

**Fix.** The edge's copy keeps the file's format (`SQLITE_DBCONFIG_LEGACY_FILE_FORMAT`), as a file that needs no copy always did. The CLI made the same kind of copy of a file with a `-wal` or `-journal`; it now copies page for page.
