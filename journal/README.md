# Journal

Why Flotilla is built as it is: one file for each decision, with what was tried and what went wrong.
The manual is in [docs/](../docs).

**The baseline** for speed is commit `3f90fb3`: the first whole version, before any work on speed.

## The design's key decisions

The figures were taken before Flotilla existed, with throwaway programs on a shared 32-core AMD EPYC virtual machine.
They varied by 25 to 60% between runs.

| Decision | Figures behind it | Set aside |
|---|---|---|
| Thousands of databases share one Raft group, and all of a node's groups share one log and one fsync | An `fdatasync` costs about 100 µs of CPU, so at modest load the number of syncs decides a write's cost. | A group for each database: millions of heartbeats and elections. |
| Our own Raft core | Ratis peaked at 7,600 commits/s, SOFAJRaft at 142,000 and MicroRaft at 497,000. None keeps a lease safe across a follower's restart, or a wiped follower from voting. The first two cannot run in a simulator, and the third cannot pipeline or stream a snapshot. | Those three libraries. |
| A restarted replica asks its peers before it votes | A restored disk and a lagging peer could elect a leader without an acknowledged write. | Voting at once, as plain Raft does. |
| Replicate changed bytes, from SQLite over a VFS in Java | Against JDBC on files: a point read takes 1 µs and not 3 to 7; opening and querying, 55 µs and not 210 to 320; and there is no descriptor. An insert dirties 2.3 pages, but its median delta is 335 bytes. | Replicating SQL; a file for each database. |
| State in one RocksDB a node, as deltas | 125,000 puts/s of 200 bytes, against 26,000 of 4 KiB. | Rewriting pages on three replicas. |
| The catalog is one ordered feed, and a create is one row in a batch | PostgreSQL commits 2,500 single rows a second from one client, or 90,000 at 100 a statement. The store's budget is 3,000 operations a second. | Making the object before its row, which leaves orphans or needs a second write. |
| The whole map is at every site, and a route is only a hint | No query may wait on the central region. | Leases in the central store, which run out in an outage. Placing by the hash of a name, which forbids placing by load or beside a source. |
| An entry is published at W of N sites, and a 404 needs N-W+1 | Reasoned about. | Waiting for every site, so the slowest sets each create's wait. Trusting one site, which may be rolled back. |
| Usage travels as versioned totals | Reasoned about. | Increments, where every retry needs a remembered id. |

The peers to beat, on 4 cores with 10,000 databases and no replication: PostgreSQL with a schema each did 21,248
queries/s at 184 µs of CPU, and workerd with a Durable Object each did 7,396 at 361 µs.

## Decisions since

Each of the other files here is named for its topic.

[comparison.md](comparison.md) says how Flotilla is measured beside other systems, and has the figures of f6cb6e1 that later work starts from.

[hosts-state.md](hosts-state.md), [full-disks.md](full-disks.md) and [restore-in-place.md](restore-in-place.md) cover what a replica stores for a commit, the bounds on that, and undo.

[reusing-connections.md](reusing-connections.md) says what made a used connection give wrong answers, and what a warm read costs in the SQL engine.
