# Restoring in place

**Problem.** A branch from the past has another URL and other tokens, so an undo meant repointing the app.

| Option | Verdict |
|---|---|
| Point the database at a new layer over the wanted revision | Constant time, but only within a shard. A layer is named by its database's number in every key, and garbage, moves and history would all have to follow a chain of layers. Not built. |
| A mark that hides the versions since the wanted one | Constant time, but only for the database's own past. Every reader, branch and move would have to carry the marks. Not built. |
| Stop the database, and commit every page | Simple, but the pause and the history follow the size. |
| Compare while it serves, then commit the pages that differ | Chosen. It is an ordinary commit, so history, moves, usage and failover needed no change, and it works across shards. |

The price is that the call takes time in proportion to the size, though the pause does not. The aim of 100 ms at any size is missed.

Measured on a local cluster on six cores of a busy machine, undoing an update of ten rows while a client read every 2 ms; three runs each, after a first three that took up to 106 ms for 1 MB:

| Size | The call | The longest read |
|---|---|---|
| 1 MB | 22 to 37 ms | 17 ms |
| 40 MB | 340 to 545 ms | 27 ms |
| 400 MB | 1.3 to 1.7 s | 23 ms |

The first version stopped the database at once, and so refused the requests that were under way. It now lets them end first.
