# A pooled connection kept a schema that was never committed

- **Promise:** D1, D4, D16
- **State:** fixed
- **Test:** `UndoneSchemaTest`, `ReuseDifferentialTest`, `LockingTest.writeThatWaitedIsJudgedByTheSchemaThatItMeets`
- **Cost:** a new database with a migration, a seed and a query takes 204 µs of a session's CPU (157 to 226), against 163 (136 to 172); a warm read 1.95 µs against 1.64. The machine was busy

An independent test of streams let an `ADD COLUMN` fail on its `CHECK`, and committed. Another database with the same schema then had the
phantom column. A write there that waited for the lock through a `CREATE UNIQUE INDEX` was acknowledged and missing from the index, which
then took a duplicate.

SQLite loads the new schema, with the next cookie, before it checks the rows, and keeps it when only the statement is undone. `Freshness`
trusted SQLite to drop it, and pooled the connection under the old schema. A statement that waited was not compiled again, so once any DDL
raised the real cookie to the same number, the phantom passed for current. Behind that lay a wider flaw: what a statement does was predicted
from compiling it, though `VACUUM`, `PRAGMA optimize` and the pragma functions do more when they run.

The fix stops listing unsafe cases. `Guard`, the authorizer, sees nested statements too, and marks a connection as spent by anything but
queries, DML, transaction control and `foreign_keys`. (Virtual tables read `data_version` and `page_size` for themselves, so those two reads
pass.) A spent connection is closed, and the pool of blank connections is gone. A stream that keeps its connection reloads the schema after
any undo that may have reached DDL. A statement that waited is dropped and compiled again if the schema changed, which also brings its new
triggers under the storage limit.

Reloading inside a transaction reconnects virtual tables, and a full-text table holds new rows in memory. So a savepoint, which makes it
store them, comes first. Reloading after every DDL, undone or not, would have been simpler, but parses the whole schema for each statement
of a migration.

Two first versions of `UndoneSchemaTest` passed in part on 923f892. A failing `describe` made SQLite check its cookie and so healed the
connection; and without a `BEGIN` first, the migration drew the bad connection and not the writer. As it is now, 15 of its 17 cases fail
there. The differential test gained failing and undone DDL, look-alike databases and writers that wait. On 923f892 it failed 14 of 20 seeds:
two with `SQLITE_CORRUPT`, the others on [streams-fts-first-write](streams-fts-first-write.md). With the fix 120 seeds pass. The script was
seen to fail there, and holds now.

The costs are medians of five passes of 8,000 databases, through one session on pages in memory, with a load average over 30. So one thread
does about 4,900 such creates a second in place of 6,100. Creates a second on a cluster were not measured; an empty create runs no SQL. An
older figure for a whole create is about 10 ms of CPU.
