# ALTER COLUMN corrupted indexes and changed values

- **Promise:** P17, D4, P2
- **State:** fixed
- **Test:** `AlterColumnPropertyTest`, `AlterColumnTest`
- **Cost:** every ALTER COLUMN now reads the whole table, and a new affinity or collation rewrites it; not measured

**Found by** independent tests of the clients and of SQL, with the statements that `drizzle-kit push` sends. The manual had admitted
the part about `NOT NULL`.

**How it showed.** An indexed `integer` column became `text`. After any later `UPDATE` of a row, the index missed it, a unique index
took a duplicate, and `DELETE` said "malformed". A real 3.0 read as 3, an added column's `'007'` as 7, and a `NULL` stayed in a `NOT NULL` column.

**Cause.** As in libSQL, only the schema's text was replaced. SQLite takes for granted that stored values have their column's
affinity: an `UPDATE` converts the whole row, and keeps up only the indexes of the columns that it sets. It also reads whole reals, and
columns that an old row lacks, by the definition. Our `UPDATE OR IGNORE … SET c = c` for a new default was such an `UPDATE`, skipped
rows in silence, and fired temporary triggers.

**Fix.** `ColumnChange` makes the table hold what a copy of its rows would. If the affinity or collation changes, or the default of a
column that some rows lack, it copies the rows to a twin table, swaps the two b-trees, drops the twin and reindexes. `quick_check` then
judges the constraints. A value that would not convert back refuses the statement, and so do more broken foreign keys than before.

**Designs that were dropped,** on paper:

| Design | Why not |
|---|---|
| `UPDATE t SET c = c` under the new definition | It reads by the new definition too, so whole reals and missing columns are wrong before they are written. It needs three passes, with the indexes sound between them, and fires temporary triggers. |
| The same through a second name for the table's b-tree | No triggers or indexes, but a `WITHOUT ROWID` row cannot be found again by a key whose type is changing. |
| Make a table, copy, drop, rename | The `DROP` cascades, and takes triggers along. |
| Refuse while any row breaks a foreign key | Rows written with `foreign_keys` off would block a new default. `drizzle-kit` also drops the parents' unique indexes first, and the keys cannot be checked then. |

`NOT INDEXED` does nothing on a `WITHOUT ROWID` table, so the copy names the primary key's index.

**Checked.** The scripts failed on 923f892 and hold now. Three of them demanded that a value keep its old type in the new column, or
that a lossy change succeed, and were replaced. The property test passed 1,500 seeds; it found that a new collation was refused for
any column of a `WITHOUT ROWID` table.
