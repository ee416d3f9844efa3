# A database that was lost after a move dropped its earlier usage

- **Promise:** U9, B11
- **State:** fixed
- **Test:** Format1MoveTest.targetThatLostTheDatabaseLeavesItsEarlierUsage
- **Cost:** One new field of the catalog's entries, `came_by_move`.

An independent test of the operator's tools wrote to a database, moved it, and overrode its new shard. The sum by database had 10 of 60 writes.

The record of a lost database did not say that it had come by a move, so its zeros counted as the whole of its usage, and replaced the earlier stays'. It now says so, and the stays are added.

Rejected: treating every lost database as moved. A shard sends moved stays unranked, so one answer could hold all of a lost shard's databases.
A database that was marked as lost before this fix keeps its record. A source whose restore also lost the freeze counts its stay as deleted, so the list can name that database twice, with the right sum.
