# An imported script stored 0 for `changes()` after ANALYZE

- **Promise:** P20
- **State:** fixed
- **Test:** `ScriptTest.theCountOfChangesOutlastsWhatSqliteCompilesForItself`
- **Cost:** the loader reads the text of an `UPDATE` or `DELETE` once more; not measured

**Found by** an independent test of the latest SQL fixes; no release had it. The shell stores 3. A `SELECT` that connected an R-tree did the same.

**Cause.** [The loader](sql10-import-changes-count.md) took any write that the authorizer heard for the statement's own, and so reset the count. `ANALYZE` and an R-tree compile writes for themselves.

**Fix.** Neither `ANALYZE` nor a read-only statement counts as changing rows.

The test and the script failed before, and pass now.
