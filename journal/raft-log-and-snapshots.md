# Raft's log, snapshots and heartbeats in one RocksDB

The options on this page were only reasoned about, unless a figure is given.

## Truncating the log

Entries live for seconds, and every one must be deleted.

| Option | Verdict |
|---|---|
| A delete for each entry | It doubles the log's writes to the memtable, on three replicas. |
| Keys in a ring, so that new entries overwrite old ones | No tombstones, but it bounds the count and not the bytes. |
| A log in files of our own | A second fsync, and no atomic batch with the applied state. |
| One range delete for each 4 MiB | Chosen. Range tombstones slow reads, but the log is read only at a start and for a follower that lags. |

The leader tells its followers how much to keep. If each truncated by its own applied index, a
failover would turn a member that is slightly behind into one that needs a snapshot.

## Installing a snapshot

| Option | Verdict |
|---|---|
| Stage it under other keys, then switch | Twice the disk, and a generation in every state key or a second copy. |
| Ingest a sorted file | The fastest, but it needs a second path through the store and its fake. |
| Delete the old state, and write chunks in place | Chosen. The replica is marked absent until the last chunk. |

The first plan was to discard the log with the state, and at once when damage is found. But a page
that is bad on all three copies would then destroy a shard of thousands of databases. So a damaged
replica keeps its state until another starts to arrive, and keeps its log throughout. For the same
reason a damaged leader goes on leading until it has a sound successor.

A wrong guess: that a scrub's majority is always right. The fleet simulator flipped one bit on one
disk. That node sent a snapshot, and the next scrub condemned the only sound copy by two votes to
one. Snapshots and scrubs now check each record that has a checksum of its own. Records without one
still rest on RocksDB's block checksums, which see damage on disk but not in memory.

## Going on after an interruption

A restart of either end, or a new leader, began a copy of up to 16 GiB from nothing. A node that returns also takes its shards back, so leaders change most just when copies run.

| Option | Verdict |
|---|---|
| The receiver stores its place, and the sender keeps its view of the store open | It covers only the receiver's restart, and the view holds disk space for a node that may never return. |
| Go on from that place with a newer view, and replay the log over the older part | Applying is not idempotent, and one entry touches both parts. |
| The receiver keeps its keys, and the next sender sends a SHA-256 of each chunk for as far as they reach | Chosen. It stores nothing, covers every case, and is right whatever the disk holds. It costs a read of that part on both sides. |

A sound copy that has merely fallen behind the log is still deleted first. Part of it may be staged and not logged, so a chunk that matched could be gone after a crash.

Soak seed 52 had an emptied host that was not back in 90 s. With seven nodes on four contended cores, we saw loops stand still for 0.5 to 3 s, again and again. A chunk took
several turns of both loops and a sync, one chunk at a time, and each such stall also reset the link and cost a pause of 1 s. Four chunks are now under way, the next is read meanwhile, and the pause is 250 ms.

Drains were slow for another reason: small shards were copied in 0.5 s, but the next two began only at the placer's next poll. In the simulator a drain of 15 shards took 19.7 s, and now takes under 12.

## Idle shards

A heartbeat lists every shard that the sender leads, at about 30 bytes each, in one message for each
peer. Sending only what changed would save little at the tens of shards that a node holds, and each
lease would then rest on both ends agreeing about an unsent list. Fifty idle shards cost ten
messages a second to each peer and no fsync, and one write to each of them costs four messages and
one fsync a node (`ReplicationTest`).

## Following up an append

There is no probing state. A leader always sends a window ahead, and a rejection starts a new
numbered stream. That saves a round trip after each election, and the same number drops the late
acknowledgement of a follower that has come back older. The price is up to one wasted window.

## Time-outs

They count ticks and not time, so a node that stalls does not blame its peers. With a time-out of
0.8 to 1.2 s, the first commit after the leader was killed or paused came after 0.88 s at the median
and 1.17 s at worst, in 100 simulated runs of each (`ElectionTest`, virtual time). A shorter one
would have to shorten the lease, which has to outlast a few heartbeats across a region. A
refused connection could start the election sooner, but votes are held for 0.6 s in any case, so it
would save about 0.3 s. That was not built.

[Failover](failover.md) has what became of that.
