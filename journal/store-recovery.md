# Telling a whole store from an old, torn or corrupt one

**Problem.** The restart rule makes a node that may have lost writes wait for its peers. A plain
process restart should not have to, so the store must prove that it lost nothing. A copy of a folder
carries every counter that is in it, so the proof needs something outside: a mark in shared memory.

The options below were reasoned about, and each counter-example is a case in `RecoveryTest`.

| Choice | What is wrong with the obvious one |
|---|---|
| The mark is named after the node, not the folder | Run on folder A, then on an empty B, then on A again: A's own mark would vouch for it, though the node made promises on B. |
| The counter jumps to the monotonic clock at each start | With plain counting, two copies of one store can each reach the same count with different contents. |
| The mark is written after the fsync, and the store may be ahead of it | Written before, a kill between the two would look like an old disk. |
| The mark must be on tmpfs | On a disk it could survive a power loss out of date. |

What it cannot see: a snapshot that includes memory, and a node that ran on another machine meanwhile.

**Torn or corrupt** (in format 1, and now only in its migration; see [the log's own files](log-files.md)). None of RocksDB's recovery modes tells them apart.

| Mode | Alone, it would |
|---|---|
| Absolute consistency, or tolerating a short tail | Call a garbled tail corruption. One power cut could then have all three replicas set their stores aside. |
| Point in time | Silently drop acknowledged writes after a flipped bit, also from an only copy. |

So the store opens strictly, and on damage looks twice, read-only: up to the damage, and past it. If
the mark is ahead of the first, or two more sync points stand in the second, the damage had been synced.
Otherwise it is a torn tail. Skipping loses the rest of a 32 KiB block, so after a reboot, damage in the
log's last block can pass for a tear. That store has a new incarnation, and peers refill it; an only
copy loses those writes.

**A wrong guess.** RocksDB was expected to refuse a folder that had lost its `CURRENT` file. With
`create_if_missing` it began a new database over the old files, which a test found. A store is now made
under another name and renamed, and an existing folder is never opened with that option.

**Corruption found while running.** Swapping the store under live roles would need every role to
forget its state. The node leaves a note in the folder and replaces its own process with `execv`,
which keeps its pid and needs no supervisor. With four bytes of a table overwritten on a three-site
cluster, it restarted and had every shard back 10 s after the error, on a busy machine.
