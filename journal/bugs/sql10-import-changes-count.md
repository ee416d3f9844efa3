# An imported script stored a wrong `changes()` beside a full-text index

- **Promise:** P20
- **State:** fixed
- **Test:** `ScriptTest.soDoesTheCountOfChanges`
- **Cost:** in a script with no `BEGIN`, a `CREATE` or a write that calls `changes()` flushes the full-text indexes first. That write may also put that many rows in a temporary table; not measured

**Found by** an independent test of SQL. After an `INSERT` of three rows whose trigger fed an FTS4 or FTS5 index, an imported script stored 1 for `changes()`. The shell and a stream store 3.

**Cause.** As for [the last rowid](clients9-import-last-rowid.md): in the loader's own transaction the index is flushed after the statement has set the count, and its writes replace that.

**Fix.** The loader's flush and its `COMMIT` keep the count, as a stream that changes connections does.

The test and the script failed before, and pass now.
