# The hosts' state

**Problem.** Applying a small commit parsed three nested messages, read two records and put four, besides the log's own two. A wake opened an iterator for
each page. A database that lived for two commits cost 25 puts and 15 deletes on each replica.

**Measured** on one replica, with `ShardState` over format 1's RocksDB so that the new log plays no part: 10,000 databases of four pages, commits that change 40
bytes of one page at random, and the thread's CPU time. The machine was busy, so times are ranges of several runs; counts do not vary.

| | f6cb6e1 | Now | What gained it |
|---|---|---|---|
| Gets a commit | 2 | 0 | Records and totals in memory |
| Puts a commit, with a checkpoint after each | 4 | 4.05 | Nothing: the record, the total and the summary replace the revision's own record |
| With one every 10,000 commits | 4 | 1.69 | Write-back, and revisions packed into the database's record |
| With one every 50,000 | 4 | 1.25 | The same |
| Bytes allocated a commit, at 10,000 | 4,800 | 1,100 | The flat entry, and no builder |
| CPU a commit with its write, at 10,000 | 22 to 28 µs | 12 to 16 µs | All of these |
| A wake from tables, of 200,000 databases | 4 iterators, 67 to 85 µs | 1, 43 to 62 µs | One pass. Its record, 12 µs more, now stays in memory. |
| A create, two commits and a delete | 25 puts, 15 deletes, 10 gets, 8 scans | 9.1, 9, 2 and 4 | No index of a root's pages, no record for a short history, one scan for a deleted root |
| Its CPU, with the search for garbage | 215 to 255 µs | 125 to 155 µs | |
| Encoding an image; a small delta | 3.4 µs; 0.33 | 1.3 to 1.8 µs; 0.31 | Runs are found a word at a time. The delta was already a comparison and two checksums. |
| Deleting 12,000 commits of four pages | about 33,000 keys by calculation, 8,192 an entry | 2 ranges | Runs of over 256 keys go as a range, and an entry has about 1,024 keys |

**The limit.** A commit needs one put for each page, so 1.25 is within a quarter of it for this layout. One get of a whole 6 KB database took 22 to 30 µs in the
same runs, and a profile of the wake is flat, half of it within RocksDB. In a profile of a cluster that ran 400 builds a second, this code and what it calls were in 2% of the samples.
The whole build still cost about 9 ms there, on shared cores: the rest was spread over the kernel, syncs, calls between nodes, the compiler and SQL.

**Layouts not built.**

| Option | Verdict |
|---|---|
| One record for each commit, folded into pages later | One put for any small commit, but most change one page anyway. Every read, branch and move would need the unfolded tail. |
| One record for each checkpoint and shard | The fewest puts, but replicas checkpoint at different entries, and would hold different bytes. |
| A page's deltas appended to one key by a merge operator | Fewer keys to compact and to read, but as many writes. |
| A small database in one record | It halves a wake at best, and each commit would rewrite the record. |

**The same bytes.** A stored record is a function of the state alone, and revisions leave it by their size and never by a checkpoint. The trap was the upgrade: replicas stop at
different entries, so one applies under the new code what another applied under the old. A commit of format 1 is therefore stored as format 1 stored it, and a test holds the hash.

**A mistake.** A shard first staged all of its changed records in one step. With a checkpoint every 5 s that is thousands of records, so they now go 64 at a time.
