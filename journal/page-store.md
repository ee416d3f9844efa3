# The page store

**Problem.** An insert dirties 2.3 pages but changes a median of 335 bytes, and RocksDB takes 26,000
puts a second of 4 KiB against 125,000 of 200 bytes (the design's figures). The format must also allow
branches that cost nothing, reads that stay fast 1,000 branches deep, and restore to any commit.

**Who folds deltas.** Reasoned about, not measured:

| Option | Verdict |
|---|---|
| A RocksDB merge operator | Needs native code, and folding destroys the history that restore needs. |
| Each replica folds for itself | Followers would read pages to store a commit, and replicas would differ in their bytes. |
| The leader sends an image when the chain is long | Chosen. It has the page at hand. It costs at most 4 KiB of log every 16 changes to a page. |

**Keys for branches.**

| Option | Verdict |
|---|---|
| `database, page, version`, and fall back to the parent | One seek for each ancestor: 1,000 for a page that only the root wrote. |
| A copy-on-write page table | Every commit also rewrites a path of table nodes. |
| `family, page, layer, version` | Chosen. A seek lands on the newest layer that wrote the page, and the reader skips to its next ancestor from there. |

That order scatters one layer's records over its family, so deleting a branch of a 1 GB source would
have taken 250,000 seeks. The first plan was to list the changed pages in each history record, which
fails once history has expired. An index key for each page that a layer has written serves deletes and
expiry alike. A family's root now goes without: see [the hosts' state](hosts-state.md).

**Large commits.** Staging the parts under separate keys would make the last part move 256 MiB in one
turn of the loop. Parts go to their final keys instead. The trap in that: a lost leader's parts sit at
the version that the next leader will use, so the next commit deletes them first, and a leader that
runs ahead never reads the store above the version that it knows to be applied.

**Garbage.** Each replica could collect its own. The leader logs the keys instead, about 35 bytes each,
so replicas stay identical and a scrub is one hash of a key range.

**Deleted sources.** At first a deleted source kept every page of each revision that a branch had left from, so a database that was
restored again and again never gave its forebears' pages back. Asking all of a source's branches about each page would cost a template
with 10,000 branches that much at each of their expiries (reasoned about). At first only a source with one living heir was pruned further. That let an account
fill a database, branch it and empty both, again and again, and the pages stayed for good, counted nowhere. Now a visit asks the descendants about each page, newest first, and stops
at the first that reads it. A branch's expiry brings on such a visit only if it has shrunk to under half, which a template's branches seldom do.

**Left out.** A running checksum of the whole database, as LTX keeps. Each record has its page's CRC and
the scrub compares replicas, so it would have caught nothing more.

**Disk under churn.** Two hours of `bench churn` each grew by about 90 MiB, and a leak was suspected. Every change in them had an idempotency key,
which is kept for a day: the routing replica's tables alone reached 39 MiB. The same hour without keys, as Turso's clients send it, is flat.

**Restores after a clock jump.** A commit's time is never before the last one's, so one commit under a fast clock gave its time to all that followed.
A restore into those hours then gave the state from before the jump, with no error. Stamping the raw clock, and restamping the earlier commits, were
only reasoned about: a leader cannot tell which of the two clocks was wrong. So the volume notes the span that is in doubt, and a restore into it gets 400.
