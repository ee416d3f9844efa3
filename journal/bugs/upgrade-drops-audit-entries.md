# The upgrade from 0.3.0 could drop audit entries

- **Promise:** S26, S27
- **State:** fixed, and never released
- **Test:** `AuditTest.anUpgradeKeepsMoreEntriesThanTheLedgerHasRoomFor`
- **Cost:** Until new calls replace them, the ledger's shards hold what the edges had held, which is at most about 100 MB for each edge.

The engineer who moved [the audit list into the ledger](../audit-in-the-ledger.md) noted it. Each edge sends its old rings and its copies of others' rings,
and a ledger shard that was full dropped the blocks that had come first.

Storing each old entry only once would not have been enough, because the old bound was for each edge: 40 edges could list 10 million calls, and eight shards hold about 5.6 million.
So an edge marks the blocks that it had before it first reached the ledger, and a shard's ring grows by each of those. Once new calls have filled the ring's own room,
each byte that arrives drops two, until the ring is back at its bound. Giving old blocks no size was set aside, since one later call would then have deleted them all at once, on the loop.
