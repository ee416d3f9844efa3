# A schema's text killed a node

- **Promise:** one tenant cannot stop a node
- **State:** fixed
- **Test:** `LimitsTest.aStreamsCopyOfALargeSchemaCountsAsItsMemory` and `ScarceEdgeTest.aSchemasTextCountsAsTheImportsMemory`, which failed before
- **Cost:** a schema of over a quarter of `query_memory_bytes` cannot be imported or dumped. If it has a stored column, it takes no write but a `DROP`

**Found by** an independent tester of clients, also in 0.4.0. Eight streams that each inserted a row beside 90 MB of comments killed a host. A dump of 300 bytes that made 800 MB of views killed an edge.

**Cause.** Our checks copy definitions to the heap, where no limit counted them. SQLite keeps no comments, so its own memory stayed small.

**Fix.** The rows of our own queries count as their connection's memory while they are read, and a connection's kept definitions count until it drops them.
A limit on a schema's size was set aside, since it would not cover the databases that already have one.
