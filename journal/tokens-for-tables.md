# Tokens for tables

**Problem.** The narrowest token read a whole database, with an app's sessions and password hashes, so none could go to a browser.
SQLite's authorizer looks like the tool for this, but a review showed three leaks. It reports no read of a table that is joined only by `USING` or `NATURAL`.
It reports no delete for `REPLACE`. And it is not called for a cached statement, which an account's tokens share.

## Where the verdict comes from

| Option | Verdict |
|---|---|
| Refuse in the authorizer | It has the three leaks. |
| A statement cache for each set of rules | It mends only the third, and multiplies the memory. |
| Note every statement's tables as it compiles | Ordinary tokens would pay for the [listing](what-a-statement-opens.md), which triples an uncached read. |
| List the cached statement at each run | It pays for the listing each time, and has no authorizer's reports, which alone show a truncation or a column that an `UPDATE` reads. |
| Compile a copy once, and keep its `Needs` with the statement | Chosen. Needs do not depend on the token, so each run compares them with its own rules. An ordinary token tests one field. |

The copy has no arguments, and SQLite may plan the original again for them. That is safe because all plans of one text on one schema compute the same.
So the one thing to prevent is a new *schema*. SQLite compiles a statement again inside `sqlite3_step` if the schema has changed, with no word to its caller but the authorizer's calls.
Any such call during a checked statement now compares the schema with the one that was checked. Checking after the step was the first idea, but an autocommit write has committed by then.
A write that waits for the lock was already started again after a migration, so `SQLITE_SCHEMA` is left to a narrow race. Retrying that within the server is not built.

## Decisions

| Question | Choice, and why |
|---|---|
| Do views and triggers run with their owner's rights? | No. A view could then hide a column, and a full-text trigger would need no rule. But a program's instructions do not say which view they came from, so an unreported read could not be told from the token's own. |
| Does a foreign key's search need `data_read`? | No, or a token that adds messages would have to read the users. The program does not mark those reads, so a second copy is compiled with foreign keys off. Its reads stand, with the first copy's writes, unless a cascade may fire a trigger. At first any cascade fell back on the first copy, and so deleting a post needed the right to read its comments' authors. |
| Can a token update what it cannot read? | No. Whether an `UPDATE` opens its table for reading depends on its plan, and a rule that changes with an index cannot be documented. |
| How is `REPLACE` seen? | By the `Delete` instruction, which names its table. That also finds `ON CONFLICT REPLACE` in a definition or a trigger, which a search of the text would miss. |
| How is a virtual table seen? | A program has only its address. Each reported name that is allowed explains one address, and a statement with any left over is refused. |
| May `schema_add` create a trigger, as in Turso? | Only with all rights to all rows. The owner's next write would run it, and copy any table into one that the token reads. |

## Traps

- SQLite applies a `PRAGMA` as it compiles it, which is before the check. Such a token's settings always compile as nothing.
- A baton is not signed, and says whether foreign keys are on. So the check asks the connection, and does not rest on having refused the `PRAGMA`.
- Text that is not UTF-8 changes on its way through a Java string. Two names of `WITH` clauses could become one, and the copy would read another table than the original.
- `AUTOINCREMENT` opens `sqlite_sequence` with no report, just as a natural join of it does. We first told them apart by the text, which [failed both ways](bugs/rights-by-words-in-text.md). Their places in the program do.
- A trigger may have a table's name, so the authorizer's `DROP` must be read by the kind of thing that is dropped.
- `optimize()` writes a full-text table from a query, and `rtreecheck()` reads any R-tree. Neither shows in the program.
- A stored answer has the rows of `RETURNING` and of a batch's queries, so the rules are part of an idempotency key.

## Tests

`TableTokensPropertyTest` sends the same random statements to two databases that differ only in hidden rows, and wants the same answers.
It needs no model of the rules, so it cannot share a mistake with them.
Its first run found a leak that we had not thought of: a write's `rows_read` counts the rows of `sqlite_sequence`, and of any table that a foreign key scans. Such a token now gets 0 there.
