# A hot database's read stopped a sound shard

- **Promise:** B1
- **State:** fixed
- **Test:** `HotReadsTest.aReadNeverGivesOneShardTheEraOfAnother`
- **Cost:** One look-up for each read of a hot database that the edge's own host serves.

The simulator's seed 63342 showed it at db4fa4fd. A shard that had never been overridden waited for good for a leader "from after its last override". No data was lost, but only an operator could have brought it back.

**Cause.** An edge uses one object again for many reads. It set the shard's era there only when it sent the read to another node. A read for its own host so kept the era of an earlier read's shard.
If that shard had been overridden, restored or healed, the host took the era for news about the second shard, and fenced its replica. The term then spread to the other members.

**Fix.** The era is set wherever the route is.
