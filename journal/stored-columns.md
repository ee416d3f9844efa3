# Checking stored columns at the write

**Problem.** An `UPDATE` computes all of a row's stored columns again. SQLite tells indexes, constraints, foreign keys and `UPDATE OF` triggers only of the columns
whose inputs the statement sets. A value that an older SQLite computed, or that embeds written JSON, therefore changes behind their backs.

Release 0.3.0 tried to foresee that. After each change of the schema that might make something rely on such a value, it scanned the table and added a trigger.
Testers kept finding changes that it missed: a copy by `INSERT … SELECT *`, a dropped trigger, a later view, a rename. Following those up too
[hurt plain SQL](bugs/sql10-stored-column-search-relinked.md), and an index that was older than its row could not be covered at all.

| Option | Verdict |
|---|---|
| Pin SQLite's digits | Tried before this work. Of 80,000 reals, 26,444 still differ in `json_object`, `round` differs anyway, and files of newer SQLites start to differ. |
| Add `price = price` to the tenant's statement | [Tried earlier](bugs/last8-inserted-json-drifts.md). It fires the app's `UPDATE OF` triggers, and silently turns JSON into a string. |
| Compare the old and the new row in the pre-update hook | Chosen. It needs no scan, no stored state and no knowledge of how the value got there. |

## The rule

`StoredColumnCheck` watches only the stored columns that something relies on, which `StoredValueCopies` finds from the text of the schema. That is done at a table's first updated row,
once for each connection and schema. An `UPDATE` already had the hook, to count rows, so a table with no stored column pays at most a look-up of its name. The cost was not timed.

A row is refused if a watched column changes and none of its inputs does, unless every `SET` clause that could be at work sets an input.

## Wrong guesses and failed tries

- **The commit can be refused where the pages are handed over.** A test of temporary tables showed otherwise: their commit never reaches our file, so the statement failed and yet kept its row.
  A refusal now installs SQLite's commit hook.
- **Setting an input is always safe.** It is for indexes. But a trigger with `WHEN old.price != new.price` does not act when an ORM writes the same price back, and its full-text index would be left behind.
  Where such a copy may exist, the clause must be the literal `price = price`, which shows that the change is meant. This came from reading the old tests.
- **The authorizer can say which columns a statement sets.** It reports those of two upsert clauses and of a foreign key's action as one list. `SetClause` reads the text instead, and only once a row has drifted.
- **Any word of the expression may count as an input.** That errs the wrong way: a column named `abs` would excuse a drift in `abs(x)`. `ColumnNames` counts only operands.
- **The hook could ask SQLite for the schema.** Set aside by reasoning. An I/O error in such a nested query rolls the transaction back beneath the running statement.
  `Definitions` reads committed definitions from the pages, and asks for uncommitted ones before the statement starts.
- **A statement's traits tell whether it can update.** A cached `DELETE` that was compiled with `foreign_keys` off gains an `UPDATE` when SQLite compiles it again. The authorizer sees that, and turns the hook on.

**The price.** The hook cannot stop one statement, so a refusal loses the whole transaction, where the trigger undid only the statement. A savepoint around each such `UPDATE` would avoid that,
but every sound table with an indexed stored column would pay for its journal. It was not built.

SQLite numbered a row's columns differently in the hook before 3.49, so that is now the oldest library that a node accepts.

`StoredColumnPropertyTest` runs random writes on random schemas with drifted rows, and checks all indexes, keys and full-text indexes after each. 1,500 seeds of 40 statements were clean.

## Stale indexes

The same principle serves an index that could not be rebuilt: refuse the use, and nothing else. The index stays in `IndexLists`, and `StaleIndexes` refuses a statement whose
[program opens it](what-a-statement-opens.md). That made it safe to open every database whose upgrade fails, so the rule that let `DROP INDEX` run first is gone.

- Writes are refused as well as reads. An `UPDATE` or a `DELETE` may search an index that it opens for writing, and an `INSERT` searches a unique one.
- An index that no request can rebuild moves to a second list. Otherwise each waking of the database would spend half a request on it again.
- After a failure, or a client that left, the rebuilding used to stop until the database next woke. With refusals, a busy database would then never recover, as a test with a slow clock showed. It now pauses for one request's time.
- If even the list cannot be committed, the stream keeps the names, and its commits leave the old mark in the header. Before, the next write marked such a database as up to date.

Not covered: the queries that a full-text table makes of its `content=` view are not part of the statement's program, and could use a listed index.

## What Arm's SQLite showed

Flotilla brings 3.51.2 for Arm, and no test had run on it. `bin/test-arm-sqlite` now runs the SQL tests on that version's x86 build. It showed
[two bugs](bugs/arm-sqlite-untested.md). That version spells reals as 3.40 did, so the tests of the new spelling are marked `@NeedsLongReals`, and are skipped there.
