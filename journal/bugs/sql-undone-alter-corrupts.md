# An undone ALTER COLUMN corrupted indexes, in other databases too

- **Promise:** D3, D4, D16
- **State:** fixed
- **Test:** `UndoneSchemaTest`
- **Cost:** see [streams-failed-add-column](streams-failed-add-column.md)

An independent test of SQL rolled an `ALTER COLUMN` back, and a later write that waited through two `CREATE INDEX` got the undone default
and was missing from both indexes. Reloading the edited schema had cleared the flag by which SQLite knows to drop it at a rollback.

The fix is in [streams-failed-add-column](streams-failed-add-column.md). The test failed on 923f892 and passes now. The script was seen to
fail there, and holds with the fix.
