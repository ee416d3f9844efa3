# After a newer SQLite, a database whose indexes cannot be rebuilt fails every request

- **Promise:** O19, D8
- **State:** open
- **Test:** `session.KnownBugsTest.aDatabaseOpensThoughAnOlderUniqueIndexNoLongerHolds`, expected to fail
- **Cost:** none

Known bug 4.8. If the rebuild passes a limit, or a unique index no longer holds, each request fails with that cause until the operator raises the limit, or the tenant dumps, mends and imports the database.

No fix was tried in this round. To serve the database with its stale indexes would give wrong answers, and damage it at the next write. Where a unique index no longer holds, only the owner can say which row is to go.
A rebuild that passes the limit on time could run apart from any request, an index at a time; that was not built.
