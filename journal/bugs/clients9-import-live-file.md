# `db import` of a file that a program was writing imported half of its transactions

- **Promise:** P19
- **State:** fixed
- **Test:** `e2e/src/import-live.test.ts`
- **Cost:** Every SQLite file is first copied to the temporary folder, which needs room for it, even one that is then refused as too large. Outside WAL mode, the program's commits wait for that copy.

An independent test of clients found it. A program moved money between two rows of a file in journal mode `delete`. Each import exited with 0, and its balances were off by 1 to 5.

**Cause.** The command took a read transaction only if a `-wal` or `-journal` file had content at that instant. Otherwise it streamed the file with no lock, across later commits. Updates in place leave sound b-trees, so the integrity check passed.

**Fix.** `SqliteFiles` copies each SQLite file under a read transaction. With no log, it copies the bytes, since SQLite's backup would fill a last page that is cut short with zeros. A file in WAL mode that has no log is read twice instead, so that it still imports from a read-only folder. If it has changed, it gets the read transaction too. The script failed before, and passes now.

**Left.** The command cannot lock standard input.
