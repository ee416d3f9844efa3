# Listeners were given a part of a table's changes as the whole, and missed `ALTER COLUMN`

- **Promise:** no commit is missed, and uncounted changes give `{}`
- **State:** fixed
- **Test:** `CommitNoticesTest.eachCommitNamesItsTables`
- **Cost:** a trigger that empties a table deletes its rows one by one

**Found by** the tester of clients. A commit that emptied or remade a table and inserted a row gave `{"insert": 1}`. Two `ALTER COLUMN`s that changed values and restored the definition gave nothing.

**Cause.** A change with no counts was swallowed by one with counts. SQLite's hook does not see a `DELETE` that empties a table at once. `ALTER COLUMN` swaps in its rows by unchecked writes.

**Fix.** An uncounted change now makes the table's sum uncounted. The authorizer turns the shortcut off within triggers, and `ALTER COLUMN` names the table that it has rewritten.

**Rejected.** The emptying could be inferred from SQLite's total of changes, but a `REPLACE` of as many rows hides it.
