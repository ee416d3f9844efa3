# A refused ALTER COLUMN made inserts fail in other databases

- **Promise:** D8, D16
- **State:** fixed
- **Test:** `UndoneSchemaTest`
- **Cost:** see [streams-failed-add-column](streams-failed-add-column.md)

An independent test of SQL had an `ALTER COLUMN` to `AUTOINCREMENT` refused. Inserts into a database of the same schema then got
`SQLITE_CORRUPT`, from the pooled connection that still had the refused definition.

The fix is in [streams-failed-add-column](streams-failed-add-column.md). The test failed on 923f892 and passes now. The script was seen to
fail there, and holds with the fix.
