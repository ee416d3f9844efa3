# A dump with an older stored value came back changed, or was refused

- **Promise:** P24, D4
- **State:** fixed
- **Test:** `ConversionTest.olderStoredValuesComeBackFromADumpAndAreProtected`, `anOlderUniqueStoredColumnComesBackFromADump`
- **Cost:** a dump scans a table once more for each stored column; not measured. One with a stale column needs `writable_schema`

**Found by** an independent test of the upgrade's fixes. 2.68 came back as 2.67, which broke a `CHECK`, a foreign key and a full-text index. With a `UNIQUE` column the import got 400.

**Cause.** The dump left generated columns out of its `INSERT`s.

**Fix.** A stale stored column is created as an ordinary one, which has the same place in a row, and gets its definition back before the indexes are made. The import [keeps its values](last8-dump-import-recomputes.md).

The tester saw the script fail. The tests fail without the fix.
