# A moved and deleted database was live again in the usage by database

- **Promise:** U9, U2
- **State:** fixed
- **Test:** `OverrideTest.aDatabaseThatWasDeletedOnALostShardStaysDeletedInTheUsage`
- **Cost:** A call that meets a database on its way, or one that its last shard forgot, makes one more look-up. Not measured.

An independent test of this round's fixes found it. The organization's total was right.

**Cause.** The source's ended stay keeps its sizes until a later one is heard of, and only the target's says that the database was deleted. A restore or an override can lose that one.

**Fix.** If a database has left the last shard that knows of it, the edge asks routing whether it still exists. That also mends fleets that have the fault already.
The hour of the delete is lost, so the database counts as deleted from the hour in which it left.

**Set aside, by reasoning.** Having the target's catch-up store a deleted stay: the delete may have been trimmed from the feed by then.
