# `vector_top_k` could search an index that was listed as stale

- **Promise:** O19
- **State:** fixed, and never released
- **Test:** `VectorSearchTest.searchIsRefusedOnlyThroughAnIndexThatMayBeStale`
- **Cost:** none unless the database has a listed index

The engineer who added vectors noted it. A statement is refused if its program opens [a stale index](../stored-columns.md#stale-indexes), but the search's inner query is a program of its own.
A partial vector index whose condition an older SQLite had judged could therefore miss rows. The inner query now passes its caller's check, through `FunctionWork.checkPlan`.
