# Flotilla's own work on a tenant's text had no bound

- **Promise:** one tenant cannot stop a node
- **State:** fixed
- **Test:** `e2e/src/large-schemas.test.ts` and `TextWorkTest`
- **Cost:** a statement whose checks need a collection of over a quarter of `query_memory_bytes` gets `SQLITE_NOMEM`. Each turn sets a thread-local. The time was not measured.

**Found by** the tester of clients. One pushed `DELETE` killed a host, since `RowIdentities` repeated an index's 900 KB of text for each of its 1,900 terms. `TriggerReads` kept a view's words for each statement of a trigger, until the request was abandoned.
The fixer then read the other code that builds on a tenant's names and definitions. `BlobSearch` repeated an index's name for each column, so one `GLOB` killed a host in 2 s.
So did a token for tables, whose survey kept a table's name for each mention of a column. A query that repeated a column with a long type copied about a gigabyte before its answer was refused.

**Cause.** A stream's limits were kept in SQLite's callbacks, which see nothing that Java does between two calls.

**Fix.** A pipeline's turn, or a transfer's step, puts its bounds in the thread's `TextWork`. The tokenizer looks at the time as it goes, so every reader of SQL ends with its request.
A collection that a tenant can make large counts itself in a `TextTally`. The turn draws four times its largest tally from the pool of large statements, and gives that back as it ends.
What a connection keeps for longer is `KeptText`, and counts as its memory.
An awake database keeps only a weak reference to a `Schema` with over 2 KiB of names, since it counts for a fixed size.

The [first fix for vast schemas](schema-text-kills-node.md) charged for a copy that every statement made, so a database that outgrew that could neither be read nor drop a table.
Now SQLite is first asked whether there is a stored column or a list of stale indexes at all, and a `DROP` makes no copy. The first try missed the second cause, `StaleIndexes`, and its test of a plain query failed.

**Options that were reasoned through and dropped.**

- A limit on a schema's size. The products above need under 1 MB of it, and stored databases may be past any limit.
- Charge all that the thread allocates. Garbage would count, so a long migration would be refused.
- Charge each copy until it is released. Every reader would need a scope, and one that forgot would leak the node's pool.

**A wrong guess.** `ALTER COLUMN` repeats its table's name for each column, and looked as if it could take gigabytes. Its statement is limited to 32 KiB, so it takes about 130 MB. It is now charged for that.

**Left.** Nothing forces a new collection to have a tally.
