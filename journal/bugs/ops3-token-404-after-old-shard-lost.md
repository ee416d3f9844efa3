# A healthy database's token got 404 once a shard that it had left was founded anew

- **Promise:** C2, B4, O25
- **State:** fixed
- **Test:** CatchUpTest.databaseFromBeforeTheLossMayHaveMovedAway
- **Cost:** On such a shard, the token of a deleted database from before the loss costs a look at the catalog.

An independent test of the operator's tools moved a database, waited until the catalog had trimmed the move, and overrode the old shard. The database's token was told that it had been deleted.

A token names its first shard, which sends the edge on to the catalog only if it has a mark that a database has left. The marks were lost with the shard.
A miss for any number up to `lost_through` now goes to the catalog. A restore from a backup sets that number too.
