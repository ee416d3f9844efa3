# A new database got another's auto_vacuum

- **Promise:** D16, P16
- **State:** fixed
- **Test:** `UndoneSchemaTest.newDatabaseInheritsNoAutoVacuum`
- **Cost:** see [streams-failed-add-column](streams-failed-add-column.md)

An independent test of streams saw `PRAGMA auto_vacuum` ignored on a new database, and another inherit the setting. With no header to read,
SQLite goes by what its b-tree last had, and empty databases were given used connections. A review added that a failed `INSERT` in a
database with statistics was enough to put a connection among those. An empty database now gets a new connection, which is never pooled.

The fix is in [streams-failed-add-column](streams-failed-add-column.md). The test failed on 923f892 and passes now. The script was seen to
fail there, and holds with the fix.
