# An imported script stored 0 for `last_insert_rowid()` beside an FTS4 index

- **Promise:** P20
- **State:** fixed
- **Test:** `ScriptTest`
- **Cost:** A script with no `BEGIN` flushes an FTS3 or FTS4 index after each statement: 100,000 inserts into one took 3.9 s, against 1.4 s for FTS5, in one run.

An independent test of clients found it, with a fuzzer. An `INSERT` of several rows that used `last_insert_rowid()` stored 0, where the shell and a stream store the id. The upload got 200.

**Cause.** The loader puts a run of inserts in one transaction of its own. FTS3 and FTS4 then still hold the last row's words, and flush them when the next statement opens its journal, which zeroes the last rowid.

**Fix.** Once the script has made such a table, the loader flushes after each statement, by a savepoint, and puts the rowid back. The test and the script failed before, and pass now.

**Tried.** Sharing no transaction in such a script was right too, but 100,000 inserts into a plain table took 12.7 s in place of 0.5 s, so a large script would have passed its time limit.
