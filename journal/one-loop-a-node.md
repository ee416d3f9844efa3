# One loop a node

**Problem.** A query crosses HTTP, the route cache, the transport, Raft and an object. The budget is
about 50 µs of CPU a query, and waking another thread costs several of those. The simulator must also
run the real code deterministically.

**Options, all reasoned about and none built but the last.**

| Option | Why not |
|---|---|
| A thread for each role | Up to eight hand-offs for a remote query, and every interface between roles needs a threading contract. The simulator would not see the races between them. |
| Virtual threads and blocking code | The easiest to read, but their scheduling cannot be seeded, and a native call into SQLite pins its carrier. |
| One loop for all protocol code, with workers for SQL | Chosen. |

The design's nodes have one or two cores, so one loop was thought to give nothing up. On two it did, and the clients'
connections [moved to loops of their own](front-loops.md). What one loop still costs: a node
cannot use many cores for protocol work, and anything slow on the loop delays heartbeats. So scans,
JDBC and large bodies go to background threads, and large commits are cut into parts.

Two point reads of RocksDB stay on the loop: a database's record when it wakes, and when a commit is
applied. On a cold disk these can take a millisecond.
