# Backups: a design that is not built yet

**Problem.** A shard's three replicas share a region, and there is no other copy. A backup must be at most 10 s behind, cost under a tenth
of the peak, never delay a query, and make requests by the shard and not by the database. All below is reasoning; nothing was measured.

## What to copy

| Option | Verdict |
|---|---|
| Each database as a SQLite file and its changes | The requests follow the 800,000 databases that are active in a day. |
| Each node's RocksDB, by its backup engine | Three copies of everything, bound to nodes that come and go, and behind by a flush. |
| Each shard's committed log, over a snapshot of its keys | Proposed. Both already exist to feed a follower, with checksums and a format version. A move or a branch needs nothing more. |
| A learner in another region | It is a fourth replica, which applies a wrong delete as faithfully as a right one. |

## The shape

- **One follower of each shard uploads,** from its log files and off the loop, up to the commit index. Committed entries are the same on every
  member, so two uploaders after a failover write the same bytes, and need no fence.
- **A segment is named by what it holds:** the fleet's id, the shard, its era, and the first and last index. It ends with the term of its last entry,
  and the next names that term, so a chain that an override has forked shows as a fork.
- **A segment leaves every 5 s if the shard has changed.** With 2,000 busy shards that is 400 requests a second. If that costs too much, a host can join
  its shards' segments in one object, at the price of an index and of expiring them together.
- **A new snapshot** is taken once the segments since the last are as large as the shard. That bounds the upload at about twice the log, and a restore at
  twice the shard. Retention drops whole chains, by the store's clock and the node's together.
- **A slow store holds the log back only to the bound for a silent member.** Past it the chain breaks, a snapshot starts another, and status gives the gap.
- **The catalog's feed and the ledger are backed up the same way.** The ledger's hours cannot be made again from the data shards.

## Restores

| Of | How | What is lost |
|---|---|---|
| A database, a deleted one too | A tool replays its shard's chain into a scratch store, to a time, and uploads the pages as a new database. The backed-up feed says which shard held it then. | Nothing up to that time |
| A shard | It is founded anew from the chain, and then follows the feed from its old cursor, so a known delete is repeated before it serves. | Its last 10 s. Databases that were created or moved in since are marked lost. |
| A fleet | The feed first, and then each shard, but no further than the feed's backup has got. The signing keys are the operator's to keep. | The last 10 s, deletes among them |

## What is still hard

- The feed is trimmed once shards have applied it. It must wait for their *backups*, or a restored shard must be compared with the map before it serves.
- A move that was cut over in the last 10 s can leave a database frozen in one backup and absent from the other. The restore must thaw the source.
- A restored shard's totals have lower versions and counts than the ledger has seen. They must start a new source, or writes would go uncounted.
- Replaying a whole shard for one small database is slow. A snapshot needs an index of its keys, so that a database's pages can be read by range.
