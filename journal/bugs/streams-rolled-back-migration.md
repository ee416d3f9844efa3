# A rolled-back migration stayed in a pooled connection

- **Promise:** D3, D16
- **State:** fixed
- **Test:** `UndoneSchemaTest`
- **Cost:** see [streams-failed-add-column](streams-failed-add-column.md)

An independent test of streams rolled back a migration whose second `ADD COLUMN` had a typo. The mended one got "duplicate column name". The
failed reload had cleared the flag by which SQLite knows to drop its schema at a rollback.

The fix is in [streams-failed-add-column](streams-failed-add-column.md). The test failed on 923f892 and passes now. The script was seen to
fail there, and holds with the fix.
