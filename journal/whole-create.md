# A create with its migration, seed, first query and delete

**Problem.** Such a lifecycle cost about 5 ms of CPU, and the target is 1. [The control side](cost-of-a-create.md) had been measured alone. This is the whole, with a schema of
its own for each database. The target was not reached.

All the machines were virtual and shared, and one build's cost differed twofold between them. So shares and side-by-side runs mean something, and single times little.

## The limit

The SQL is `bench`'s: six or seven definitions, 44 rows from three statements, and a join. One thread ran it again and again on a busy machine.

| | µs |
|---|---|
| SQLite by itself, on `:memory:` | 320 to 360 |
| A session, with its sandbox and a full pool of connections, and no cluster | 950 to 1,320 |

So the session alone is at the target. About two fifths of it is SQLite's allocations, each of which calls Java to be counted. Beyond the SQL, a lifecycle is five HTTP calls,
two batches of the catalog, and up to five rounds of Raft, each with three syncs. They follow each other, so each finds a core's caches cold.

## Where the time goes

Shares of five nodes' CPU in %, after some minutes. The first column is the build before these changes, whose loops were nearly full. The second has the first two changes below.

| Part | 300 a second on 3 cores, before | 250 a second on 6 cores |
|---|---|---|
| RocksDB's compactions | 25 | 0.6 |
| SQLite, with its calls to Java | 25 | 19 |
| The kernel, anywhere | 14 | 27 |
| Checkpoints | 3.9 | 2.5 |
| Applying entries | 5.2 | 5.7 |
| The embedded central store | 2.7 | 3.9 |
| Reading a call's body | 2.1 | 0.8 |
| Signing and checking tokens | 0.9 | 2.4 |
| Trimming the catalog | 1.7 | 1.0 |

No other part is over a few per cent.

## Changes

| Change | Its own gain |
|---|---|
| Compact deleted records only where they are an eighth of the tables that hold them, and do not count those that died in a memtable. A dozen small shards had each had the same table of 40 MB rewritten, every 20 s. | From 0.19 to 0.37 of a core to 0.01 to 0.05, side by side at 150 a second. A cluster overloaded with creates still spent 15% on compactions. |
| Look a body's record components up once. The JDK makes them anew for each call. | 1.3 points of the profile |
| The first request after a migration goes to a worker. On the loop it often ran out of time, and ran twice. | Side by side at 250 a second, the loops took 7% less and the nodes 2% more. Kept, since a loop is what fills first. |

The day's other changes are in the figures below too. Both builds ran at once, each on 4 cores with its generator, under 3,000 queries and 150 lifecycles a second.
The ranges are of the last three spans of 40 s in one run.

| | 663c75d7 | e1ad4b87 |
|---|---|---|
| Create to first answer, p50 in ms | 26 to 30 | 25 to 33 |
| p99 | 267 to 365 | 93 to 120 |
| The queries' p99 | 65 to 83 | 16 to 24 |
| CPU for a lifecycle, beyond that of the queries alone, in ms | 9.2 to 10.5 | 9.7 to 10.7 |

The CPU did not fall. What the compactions gave back was probably spent in slower code: a method is now [optimised after 50,000 calls](cold-start.md#a-restart-of-everything-under-load),
which at this rate takes a host a quarter of an hour.

Three passes of `bench branches --creates 10000` followed on new clusters, again side by side. Empty creates a second went 3,478, 6,208 and 5,781 before, and 3,623, 7,287 and 8,812 after.
From a template they went 4,837, 4,087 and 5,355 before, and 3,373, 4,711 and 4,844 after.

## What did not help

| Option | Result |
|---|---|
| A larger cache of free blocks in `malloc`, no fast bins, or huge pages for it | 982, 1,184 and 1,113 µs in the session, against 988. Huge pages also added over 500 MiB to a node. |
| Closing a deleted database's connection at once | 962 µs there |
| Optimising after 4,000 calls | Two fleets that started under creates were still failing after two minutes, with C2 on a third of their cores. There was no run without it beside them. |
| A larger lookaside | Reasoned only. SQLite does not use it for definitions, nor for statements that are kept. |
| Keeping the schema that a migration built | Reasoned only. It is 2%, and would trust SQLite where [we have learned not to](reusing-connections.md). |
| Logging a deleted database's last reads with the next flush | Reasoned only. It spares a round, but usage would be low for a second after a delete. |

An allocator that counts in C would save the most, about a twelfth of the whole.
