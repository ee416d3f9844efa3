# Usage by database left out a shard that a database had just left

- **Promise:** U2, U9, U10
- **State:** fixed
- **Test:** `OverrideTest.usageByDatabaseHasShardsThatWereLeftBeforeTheLedgerHeardOfThem`
- **Cost:** each routing replica writes a key at each delete and move, and keeps one for each account and shard. One database's usage in a period now takes a routing round. Not measured.

Found by an independent check of clients' records. A new account made a database, wrote and deleted it, and the sum of its writes fell from 1 to 0.

**Cause.** [The earlier fix](usage-new-database-unlisted.md) asked the shards that the ledger had heard from, and those with a live database. A shard that a database left before its first report was neither.

**Fix.** Each routing replica notes on disk the shards that an account's databases have left, and those are asked too, also for one database's usage in a period.

**Set aside.** The catalog's record of a delete is replaced when the name is used again, and can be trimmed after 30 s. Asking every shard would let any shard's outage fail every account's call.

A routing replica that copies the catalog learns only of the departures that are not trimmed. That matters only if the shard's reports have not reached the ledger in all that time.
