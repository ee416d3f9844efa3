# A stored column that embeds inserted JSON changes at the next UPDATE

- **Promise:** D4
- **State:** fixed where an index or anything else relies on the value
- **Test:** `StoredColumnsTest.aStoredColumnThatEmbedsInsertedJsonStaysInItsIndex`, `StoredColumnCheckTest`, `JsonIndexCheckTest`; for the limit, `SqliteLimitsTest`
- **Cost:** some writes of JSON are refused until they or the index are changed

**Found by** the work on [stored JSON](last8-json-column-blocks-alter.md). With `s AS (json_array(j)) STORED`, inserting `json('[1]')` as `j` stores `[[1]]`. An `UPDATE` of another column makes that `["[1]"]`, and tells no index.

**Cause.** SQLite's own: the subtype of an inserted value reaches the expression, and is not stored. The plain 3.54.1 library changes the value too.

An index on `json_array(j)`, or on such a virtual column, lacks the row from the `INSERT` on, there as here.

Our scan calls such a value stale, as an `UPDATE` does change it. So a dump, [an import, the upgrade](clients9-import-changes-stored-json.md) and `ALTER COLUMN` of another column keep it. Our trigger comes with an index or a `CHECK` that is made later, imported or upgraded, but not with our own export. What is open is an index that is older than the row.

**Tried**, on the plain 3.54.1 library, beside two triggers of the app's. Each try kept the index right for that `UPDATE`, and broke something that works in SQLite.

| Try | What it broke |
|---|---|
| Our refusing trigger on every such table | It also refused `SET n = 2, j = '[1]'`, which SQLite does soundly, and `DROP COLUMN s` after `DROP INDEX` |
| Adding `j = j` to the `UPDATE` | The app's `UPDATE OF j` trigger ran |
| A trigger that first sets `j = j` in that row | That trigger ran too, and the app's other one twice. With `recursive_triggers` the statement failed |
| `REINDEX` after the statement | One row's update took 570 ms and not 0.4 ms, in a table of a million rows. It comes too late for a trigger that deletes the row, which gets `malformed` |

Only the last could serve an index on an expression, and then after each `INSERT` of JSON. None is in the product.

**Set aside, by reasoning.** Taking the subtype off inserted values: the `INSERT` would store `["[1]"]` where SQLite and 0.2.0 store `[[1]]`.

A fix that changes no result belongs in SQLite's `UPDATE`, which picks the indexes to change by the columns that are set. Flotilla runs SQLite unchanged.

**In 0.4.0.** The `UPDATE` is refused by [the check at the write](../stored-columns.md) if anything relies on the value. The index on an expression still lacks its row. The plain libraries of 3.40.1, 3.51.2 and 3.54.1 all do that, and the hook cannot see a subtype in an inserted row, so the SQL page states it as a limit.

**Fix for the index.** A reviewer pointed out that the write can be refused. `WrittenJson` follows the results of JSON functions through the write's program to the fields of its rows.
`JsonPassage` finds the columns that an index would embed. If they meet, the statement is refused before it runs, with two remedies.

| Set aside, by reasoning | Why |
|---|---|
| Refuse the index | `json_array(a, b)` over plain values is sound, and databases already have such indexes. |
| Refuse each write of the table that calls a JSON function | It may write another column. |

**The first check refused sound writes,** as the fix's tester found, even some that call no JSON function. It took every value of a virtual table for JSON, and every value in a trigger once the caller had any JSON, which the index's own `json_array` supplied. In a table `WITHOUT ROWID` it did not tell the columns apart. It also missed a `DEFAULT`, which is computed at the program's end, and the second argument of `max`.

Now it follows each parameter of a trigger by itself, starts where the program starts, and knows the order of a key's columns. Of virtual tables only the `value` of `json_each` and its kind counts, and a `CAST` to a number clears the call that it encloses.

**The second check never forgot a mark,** since each branch of a `CASE` writes the same register. That needed special rules, and testers broke them.
It missed a generated column's JSON behind `nullif`, and refused an upsert of plain integers whose register had once held JSON. It also copied all marks for each call of a trigger, so one `INSERT` with 3,000 triggers and 12,000 calls of `json` killed its host.

Now a write clears its register, and a branch's jump carries its result along (`JsonRegisters`). No instruction is kept, and a call keeps only the parameters that some trigger reads.
An index on `subtype(j)` counts too, and a connection that has defined something with JSON checks all its writes, which closes the case of a `DEFAULT` on Arm.

We compared it with `integrity_check` on the plain 3.54.1 library, for 20,000 random writes. The first run missed 68, all with a `UNION ALL` in a scalar subquery. After that fix:

| The write | Refused | Run |
|---|---|---|
| Breaks the index in plain SQLite | 3,945 | 0 |
| Calls no JSON function | 0 | 5,000 |
| May call one, and left the index sound with these rows | 2,156 | 8,899 |

**Other subtypes.** A tester found that a value from `jsonb_array` or `fts5_insttoken` still stayed out of an index on `subtype(j)`. The plain 3.54.1 library misses the row from `jsonb_array(1)` too.
`WrittenJson` now follows those in a second pass, and the write is refused only where the index or its table calls `subtype` (`anotherSubtypeIsRefusedOnlyUnderAnIndexThatShowsIt`, which failed before).
Its tester found that a `CAST` to text makes such a value JSON for any index, and that a table named `subtype` passed for the call. Both are mended.

**Left.** A row that 0.4.0 wrote so stays out of its index until a `REINDEX`, as it does in plain SQLite.
The check goes by what a statement may do. So it refuses a `json_extract` that gives a number (`aNumberFromJsonExtractCanBeWritten`, expected to fail), JSON in a branch that is not taken, and JSON for any parameter of a trigger that is called from two places.
