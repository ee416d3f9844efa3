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
