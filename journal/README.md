# Journal

Why Flotilla is built as it is: one file for each decision, with what was tried and what went wrong.
The manual is in [docs/](../docs).

**The baseline** for speed is commit `3f90fb3`: the first whole version, before any work on speed.

**Bugs** have a file each, and [a list](bugs/README.md).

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

Each file gives the state of things when it was written, under the names that the code had then.

### The way of a query

- [The cost of a query](cost-of-a-query.md)
- [The cost of a write, and of a database's life](cost-of-a-write.md)
- [From the client's socket to the host](edge-data-path.md)
- [One loop a node](one-loop-a-node.md)
- [Loops for the clients' connections](front-loops.md)
- [One path for lone reads](one-path-for-reads.md)
- [Forwarding and confirming from any loop](query-links.md)
- [A write's SQL on any core](drafts.md)
- [The target's busiest region](busiest-region.md)
- [Where a write's and a create's time goes](write-tail.md)
- [The transport](transport.md)
- [WebSocket and cursors end at the edge](websocket-at-the-edge.md)
- [Resending a write exactly once](exactly-once.md)
- [The queue for a database's write lock](write-queue.md)
- [Refusing overload](overload.md)
- [One rule of admission](admission.md)
- [Reserving each resource in one way](reservations.md)
- [Large requests and answers on one core](large-messages.md)
- [Four trade-offs, built both ways](trade-offs.md)
- [Cold starts and planned stops](cold-start.md)
- [SQL on the loop, and what is left above the limit](sql-on-the-loop.md)
- [Planning a statement once](stable-plans.md)
- [Scanning a database that is larger than the cache](long-scans.md)
- [Confirming reads, and what a message costs](confirming-reads.md)
- [Spreading a hot database's reads](hot-reads.md)
- [When a query misses its connection or its pages](cheap-misses.md)
- [An allocator that needs no trim](allocator.md)
- [The slowest 1% on hosts of one core](slowest-percent.md)
- [Taking layers out of a query's path](thinner-path.md)
- [Fewer packets and wake-ups](fewer-packets.md)
- [Why the wide and full loads failed erratically](long-pauses.md)
- [A last defence that goes by measured memory](last-defence.md)
- [The final runs of 0.4.0 on small hosts](final-runs.md)
- [The wide and full loads, once more](wide-and-full.md)
- [What is rare is cold](rare-and-cold.md)
- [Losing one host of six](losing-a-host.md)
- [Every feature through every interface](every-feature.md)
- [A host that comes back under load](coming-back.md)
- [Rehearsing before a host takes shards and clients](rehearsal.md)
- [Why a new fleet filled slowly](slow-fill.md)
- [A flood of one database](floods.md)
- [The work beside the queries](background-work.md)
- [Answering far users in their own region](read-regions.md)
- [Shares among an account's databases](shares-among-databases.md)

### SQL

- [Reusing SQLite connections](reusing-connections.md)
- [Knowing what SQLite committed](sql-commits.md)
- [Bounding a stranger's SQL](sql-memory.md)
- [The pool of SQL threads](sql-workers.md)
- [Statements that will not stop, or that kill their host](runaway-statements.md)
- [Never running a database on an older SQLite](sqlite-versions.md)
- [What we assumed of our libraries](outside-assumptions.md)
- [Transactions larger than memory](large-transactions.md)
- [Never taking back a published commit](staged-commits.md)
- [Logging a request whole or not at all](whole-requests.md)
- [Is a request still wanted?](still-wanted.md)
- [Keeping an exception to its request](containing-exceptions.md)
- [Checking stored columns at the write](stored-columns.md)
- [Learning what a statement really opens](what-a-statement-opens.md)
- [LIKE and GLOB on blobs, and SQLite's compile options](patterns-on-blobs.md)
- [Vector search](vectors.md)
- [Turso's functions](turso-functions.md)

### Replication and storage

- [Raft's log, snapshots and heartbeats in one RocksDB](raft-log-and-snapshots.md)
- [A log in files of its own, and state that follows it](log-files.md)
- [The restart rule, and what the fault test did to it](restart-rule.md)
- [Silent voters](silent-voters.md)
- [Failover within a second](failover.md)
- [Elections at a distance, and after a restart of everything](distant-elections.md)
- [Telling a whole store from an old, torn or corrupt one](store-recovery.md)
- [The page store](page-store.md)
- [The hosts' state](hosts-state.md)
- [Full disks](full-disks.md)
- [Backups](backups.md)
- [Who decides an override](overrides.md)
- [An identity for each history](history-identity.md)
- [A witness outside the shard](witness.md)
- [The age of history](age-of-history.md)
- [Clock doubts in the shard's log](clock-doubts.md)
- [An overlay without objects, and the collector's settings](flat-overlay.md)
- [Caches that borrow the statements' memory](borrowed-memory.md)
- [One pool of heap](one-heap-pool.md)
- [A region's backup, usage and restore](regional-backups.md)

### The catalog and the fleet

- [The catalog as one compacted log](catalog-log.md)
- [Publishing the catalog at the sites](publishing.md)
- [Finding a database by name at the edge](finding-a-database.md)
- [The control side of a create](cost-of-a-create.md)
- [A create with its migration, seed, first query and delete](whole-create.md)
- [The cost of a lifecycle](cost-of-a-lifecycle.md)
- [What a change costs the catalog](cost-of-a-change.md)
- [Changing the fleet while it runs](changing-the-fleet.md)
- [Upgrades that roll](rolling-upgrades.md)
- [The oldest peer is not the oldest folder](oldest-peer-and-oldest-folder.md)
- [Five faults of the fleet's control](fleet-faults.md)
- [What the placer balances, and how it hears](placer.md)
- [Moving a database between shards](moves.md)
- [Moving a database to its users](following-the-users.md)
- [What grew with the fleet](large-fleets.md)
- [Usage: versioned totals, and a waiting call for limits](usage-ledger.md)
- [What a deleted database leaves behind](deleted-databases.md)
- [The catalog's quorums over regions](catalog-quorums.md)
- [The round trips of a create](create-round-trips.md)
- [Copies over a long link](long-copies.md)

### The API

- [Honouring or refusing all of a call](strict-api.md)
- [Revoking API tokens, and rotating the signing key](revoking-tokens.md)
- [Creating from a template](templates.md)
- [Restoring in place](restore-in-place.md)
- [Import and export](import-export.md)
- [Expiry, and usage by period](expiry-and-periods.md)
- [Seeing the fleet](seeing-the-fleet.md)
- [A create during a brief stall](brief-stalls.md)
- [The audit list in the ledger](audit-in-the-ledger.md)
- [Tokens for tables](tokens-for-tables.md)
- [Jobs: one script over all of a tenant's databases](jobs.md)
- [Live updates](live-updates.md)
- [Embedded replicas](embedded-replicas.md)
- [Several connections to one replica's file](shared-replica-files.md)
- [Limits on use, and insights](limits-on-use.md)

### Mending 0.4.0

- [Setting a fork's losing copy aside](setting-aside.md)
- [An override that loses nothing is a healing](override-as-healing.md)
- [One reader for a shard's backup places](backup-places.md)
- [A backup that keeps up, and costs a tenth](backup-layout.md)
- [A missing object is no proof that nothing was there](missing-objects.md)
- [A store that has outgrown its caches](cold-store.md)
- [Lots that arrive late, and rows that were thrown away](late-lots.md)
- [Regular expressions, and editions of the functions](regular-expressions.md)
- [Pacing large writes](pacing-large-writes.md)
- [Telling a starved host from a busy one](starved-hosts.md)
- [Asking the witnesses before a vote](asking-the-witnesses.md)
- [What a replica may conclude from disks that could all be old](old-disks.md)
- [Five failures that nobody had explained](unexplained-failures.md)
- [What the fixes since 0.4.0 cost](cost-of-fixes.md)
- [Guards in replicas](guards-in-replicas.md)
- [Leads, and what came of them](leads.md)

### Closing the losses of 0.5.0

- [Accepting pushes](accepting-pushes.md)
- [Foreign keys that a client believes are off](foreign-keys-off.md)
- [A copy before a fleet's loss](copies-before-a-loss.md)
- [Full-text words that no upgrade can mend](doubtful-words.md)
- [One gate for each database, and a leader made of features](one-gate.md)

### Measuring, checking and the code

- [The peak and the slowest 1% of the main job](main-job.md)
- [An honest comparison](comparison.md)
- [A load generator that checks every answer](load-generator.md)
- [Loading a fleet of many machines](many-machines.md)
- [Distance and large fleets on one machine](imitating-distance.md)
- [The simulator: what it runs, how it judges, and what it found](simulator.md)
- [Checking the promises from outside](outside-checker.md)
- [The last check of release 0.4.0](last-check.md)
- [The last check of release 0.6.0](final-check.md)
- [Where the manual disagreed with itself](manual-disagreements.md)
- [Tests that were changed, and their review](changed-tests.md)
- [The figures of the first release](first-release-figures.md)
- [The figures of earlier releases](figures-of-earlier-releases.md)
- [The first run at full load](first-full-load.md)
- [Names, packages and modules](structure.md)
- [The customer's run](customers-run.md)
- [A thousand nodes, and the last run of forty sites](thousand-nodes.md)
- [Where the time goes on forty sites](where-the-time-goes.md)
- [What makes the slowest 1% on forty sites](starved-and-hot.md)
- [The slowest 1% of a fleet](slowest-percent-of-a-fleet.md)
- [The scale of earlier releases](scale-of-earlier-releases.md)
- [The scale of release 0.5.0](scale-of-0.5.0.md)
- [When a follower may give up its state](whole-quorum.md)
- [What became of the doubts about the promises](promises.md)
- [Proxies, poolers and other clients](proxies-and-poolers.md)
- [Narrow API tokens](narrow-api-tokens.md)
- [Checkpoints, and branches without rows](checkpoints.md)
- [Running on Kubernetes](kubernetes.md)
- [Showing the operator what is hot](what-is-hot.md)
- [Stored operations, and end users' sign-in](stored-operations.md)
- [A coding agent's tools](agent-tools.md)
- [The D1 binding](d1-binding.md)
