# Over the limit, a row could not be deleted from under the usual FTS5 triggers

- **Promise:** U14
- **State:** fixed
- **Test:** `UsageTest.rowsCanBeDeletedFromUnderAnExternalContentIndex`; `theDeleteCommandIsNoCoverForAnInsert` guards it
- **Cost:** none

Found by an independent test of clients. With the triggers of SQLite's manual for external content, up to all deletes of single rows got `BLOCKED`.

**Cause.** FTS5's command to take a row out is spelled as an `INSERT`, and a trigger's insert into a virtual table counted as adding rows.

**Fix.** The schema's reader notes each trigger whose inserts into a table are all `INSERT INTO t (t, ...) VALUES ('delete', ...)` (`sql/schema/Unindexing`). The authorizer names
the trigger of each write, and those count as deletes. Other spellings, such as `INSERT ... SELECT 'delete'`, still count as inserts.
The authorizer gives only the name, so a temporary trigger, or one made in the same transaction, can pass for its namesake. [The ceiling](clients3-delete-grows-past-limit.md) bounds what that takes.

The script failed before the fix, and holds with it.
