# Flotilla's own work on a tenant's text had no bound

- **Promise:** one tenant cannot stop a node
- **State:** fixed
- **Test:** `e2e/src/large-schemas.test.ts` and `TextWorkTest`
- **Cost:** a statement whose checks need a collection of over a quarter of `query_memory_bytes` gets `SQLITE_NOMEM`. Each turn sets a thread-local. The time was not measured.

**Found by** the tester of clients. One pushed `DELETE` killed a host, since `RowIdentities` repeated an index's 900 KB of text for each of its 1,900 terms. `TriggerReads` kept a view's words for each statement of a trigger, until the request was abandoned.
The fixer then read the other code that builds on a tenant's names and definitions. `BlobSearch` repeated an index's name for each column, so one `GLOB` killed a host in 2 s.

**Cause.** A stream's limits were kept in SQLite's callbacks, which see nothing that Java does between two calls.

**Fix.** A pipeline's turn puts its bounds in the thread's `TextWork`. The tokenizer looks at the time as it goes, so every reader of SQL ends with its request.
A collection that a tenant can make large counts itself in a `TextTally`. The turn draws four times its largest tally from the pool of large statements, and gives that back as it ends.
An awake database keeps only a weak reference to a `Schema` with over 2 KiB of names, since it counts for a fixed size.

**Options that were reasoned through and dropped.**

- A limit on a schema's size. The products above need under 1 MB of it, and stored databases may be past any limit.
- Charge all that the thread allocates. Garbage would count, so a long migration would be refused.
- Charge each copy until it is released. Every reader would need a scope, and one that forgot would leak the node's pool.

**A wrong guess.** `ALTER COLUMN` repeats its table's name for each column, and looked as if it could take gigabytes. Its statement is limited to 32 KiB, so it takes about 130 MB. It is now charged for that.

**Left.** Nothing forces a new collection to have a tally.
