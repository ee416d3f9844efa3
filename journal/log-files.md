# A log in files of its own, and state that follows it

**Problem.** In `f6cb6e1` every entry was a key of RocksDB, and so was its effect. A write passed RocksDB's log twice, and the loop
made each put itself, on all three replicas. A sync was an append and an `fsync`, which commits the file system's journal too.

## Where entries live

| Option | Verdict |
|---|---|
| Segments that are read back, with an index of each shard's entries | Reasoned about. One idle shard, or one with no leader, pins old segments, so entries must be rewritten at the head, and there are two kinds of log file to recover. |
| The log is read only after a restart. Entries stay in memory, and the few that are needed for long are spilled to RocksDB | Chosen. Any segment can be freed by spilling what it holds. A spilled entry has format 1's key and value, so the migration copies nothing. |

Votes, the catalog and copied snapshots go through the same log, and RocksDB's is off. So there is one sync, one tail that can tear and one
counter for the mark. With RocksDB's log kept for them, a turn that votes and appends would need two syncs.

## Traps

| Trap | What prevents it |
|---|---|
| A direct write of a partial block rewrites acknowledged bytes, and can tear them | Each frame starts at a new block. That costs 4 KiB a sync, and makes "a later frame exists" a proof of corruption. |
| A reused segment holds valid frames; a tenant's blob can imitate one | The header has the frame's position, and the log's random id. |
| RocksDB flushes by itself, and could get ahead of the log | A checkpoint is written only after the log has been synced. |
| Replaying logged changes over newer tables is not idempotent: the end of a snapshot would overwrite state that was applied after it | A checkpoint has two positions, one for changes and an earlier one for entries. |
| A logged vote carried the log's base, which may be past the durable state | The base has a record of its own, and moves only in a checkpoint. |
| An entry that was cut off comes back from the files | A cut is itself logged, as an append of nothing. |

The simulator runs all of this code. Its disk has blocks of 128 bytes and segments of 4 KiB, so a short run reuses files many times. A
crash lets each thread of the store get a few steps further, and leaves any sectors of the write under way.

## What each step gained

`ReplicationBenchmark` runs three nodes in one process, with real sockets and disks. Writes of 150 bytes arrive at random on 12 shards, and each puts one
record. The figures are for all three replicas, kernel included. The 32 cores had a load average of 30 to 90, so the CPU varied by a third between runs and the
p99s say little. Syncs and bytes varied far less. Each row is one run of 8 s.

| For one write, at 5,000 a second | CPU µs | Syncs | Allocated KB | Median wait, ms | CPU µs at 20,000 a second |
|---|---|---|---|---|---|
| `f6cb6e1` (two runs) | 325, 408 | 0.65, 0.77 | 10.1, 11.1 | 1.7, 1.4 | 122, 132 |
| The log's files and checkpoints, with no gap between rounds (two runs) | 257, 362 | 1.09, 1.05 | 8.2, 8.4 | 0.8, 0.9 | 89, 109 |
| A gap of 2 ms | 200 | 0.46 | 6.0 | 2.2 | 76 |
| **The same, ended early once every recent writer waits** (two runs) | **193, 205** | **0.52, 0.59** | **6.1, 6.3** | **2.0, 1.8** | **68, 72** |
| A gap of 4 ms | 168 | 0.27 | 4.8 | 3.8 | 64 |
| A gap of 8 ms | 115 | 0.16 | 4.0 | 5.0 | 32 |

The log and its checkpoints landed together, so they were not timed apart. By count, such a write made nine puts on the loops, and now makes three on other threads.

**The wrong guess** was that a cheaper sync means a cheaper write. A sync that ends sooner only gathers fewer writes: there were half as many again, and the gain went into
the wait. What a write costs is its share of a round, so the rounds had to be spaced out. Letting a round go early when the node must sync for another leader anyway took the syncs from
0.66 to 0.56 a write. A plain gap would hold a few writers that each wait for their answer to 500 writes a second each, which is why it ends once all of them wait.

**The budget of 40 µs at 5,000 a second is missed by five times.** By profile, of 235 µs the sync threads took 78, waking the loops and their sockets 83, the overlay's skip list 17,
decoding and building messages about 20, and checkpoints 6. That is 135 µs for each sync on this busy virtual machine, so the budget would need a gap longer than a write's p99 may be.
Under `bin/compare` at 256 clients the loops are awake anyway. There the sync threads took 9% of the nodes' CPU, the overlay 1.5%, Raft's messages about 2% outside the kernel, and checkpoints and flushes 2%.
So a hashed overlay and flat messages were not built.

Not tried: sending each round to one follower, and to the other every few rounds. It would spare about a third of a round where the round trip is under the gap, but a write would no longer get
the faster of two disks.

## Space

The slow deleter, which spread the freeing of RocksDB's old logs over time, let 2 GB of trash wait on a disk that was filling. Its purpose was to keep
that work out of the next `fsync`. A direct write to allocated blocks does not wait for the file system's journal, so it is gone. In its place came what was
missing: a quiet store never compacted, so deletes freed nothing. One delete in 16 is looked up to learn its size, because counting deletes says
nothing of bytes. On a disk of 1.5 GiB, one compaction at RocksDB's default sizes then took all of the 300 MiB that were left, so the sizes now follow the disk.

## A lone voter

The restart rule asks the other voters, and a disk from the time when its shard had one member knows of none. It now asks every host that it knows. A host
with no log may answer that, but the answer must not count once the voter learns that this host is a member: an old disk and an empty one would vouch for each other.
A node whose fleet file and disk both date from a fleet of one host has nobody to ask, and nothing on it can tell.
