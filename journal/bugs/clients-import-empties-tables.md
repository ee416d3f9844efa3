# An imported script lost rows beside a virtual table

- **Promise:** P20, P21
- **State:** fixed
- **Test:** `ConversionTest.scriptKeepsTheRowsOfTablesThatOnlyLookLikeAVirtualTables`
- **Cost:** not measured

**Found by** an independent test of the clients.

**How it showed.** A script's own `page_content` or `post_stat`, beside a full-text table `page` or `post`, lost rows or emptied the full-text table, with
status 200. An R-tree that was used after `ALTER TABLE` or `VACUUM` was refused as damaged.

**Cause.** For DB Browser's dumps, the first insert into a table behind a virtual one empties them all. SQLite calls a table a shadow by its name alone,
and an R-tree that reconnects compiles inserts of its own, which the authorizer reports as the statement's.

**Fix.** Only the tables that the `CREATE VIRTUAL TABLE` made are emptied, and only for a statement whose text inserts into one. If the script then
never refills the one with the rows, it is refused.

The script failed on 923f892 and holds now.
