# Learning what a statement really opens

**Problem.** All that we know of a statement came from SQLite's authorizer. A review found that `a JOIN b USING (k)` over 5,000 rows
was billed no reads, and its `ON` form 9,999. The authorizer reports a read when it resolves a column's name, so it misses two kinds:

- a table whose only columns in use are joined by `USING` or `NATURAL`, also inside a view or a trigger;
- a table that `INSERT INTO a SELECT * FROM b` copies whole, in Arm's 3.51.2 but not in 3.54.1.

We also guessed that it misses the child table that a foreign key searches, and it does not.

| What could have trusted the report | Finding |
|---|---|
| `rows_read` | It was 0. |
| Keeping virtual tables and inspecting pragmas off the loop | A natural join ran them there. |
| Tying a stream that has read `data_version`; reconnecting full-text tables before an integrity check | Both were skipped. |
| `block_reads`, and confirming a read | Neither looks at the statement. |
| Guards on internal tables | They rest on SQLite's defensive mode and on dropped modules, and not on reported reads. |

| Option | Verdict |
|---|---|
| Bill every loop, reported or not | It bills recursive queries that read no table, and mends only the first row above. |
| Treat each name in the text as read | It misses views and triggers, and cannot say which index a plan uses. |
| The `tables_used` virtual table | Our build lacks it. |
| Read the private array of instructions | It would be much faster, but opcodes' numbers and the struct change between versions. Not built. |
| List the program with `sqlite3_stmt_explain` | Chosen, as `Footprint`. It is public API, and lists triggers and foreign keys too. |

**Cost.** Listing is dear: our build writes a comment for each instruction, and SQLite compiles a small statement again for it.
A request with an uncached `USING` join took 12.3 to 16.8 µs, and now takes 37.4 to 41.0. A cached statement pays once.
So `UnreportedReads` lists a program only if its text or the schema joins by name, or if it may copy a table and no read was reported.
Every other statement pays for a search of its text. An uncached point read took 10.4 to 10.7 µs before, and 9.7 to 10.8 after, with 214 more
bytes allocated. The method is that of [patterns on blobs](patterns-on-blobs.md), whose changes these figures include.

**Traps.**

- Resetting a write that was only explained zeroes `changes()`, so the listing puts it back.
- A program names a virtual table only by its address. To identify one, `Footprint` compiles a query of it and compares addresses.
  So a listed statement goes to a worker for any virtual table, even `json_each`.
- `DELETE FROM t` may empty a table without opening it, and a write to a virtual table opens no cursor. The authorizer reports both.
  A check of rights needs the authorizer's writes together with the footprint's reads, and must list every statement.
