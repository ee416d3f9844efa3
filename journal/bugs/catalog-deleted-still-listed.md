# A list showed a database after its delete was acknowledged

- **Promise:** C8
- **State:** fixed
- **Test:** `RoutingTest.aListShowsNoDeletedDatabaseThoughItsShardCannotTellItFromOneThatMoved`
- **Cost:** one more round for a list that meets such a database. Not measured.

**Found by** an independent test of the catalog.

**How it showed.** With no fault, a third of 300 deleted databases were in a list that was asked for after the delete's 200.

**Cause.** A list asks the shard about an entry that is not known to be published. A shard that has seen moves may answer "deleted or moved", and `Listings` took that for alive. An unborn branch was listed likewise.

**Fix.** The list then waits for a new round, and shows the database only if the catalog has it at another route.
