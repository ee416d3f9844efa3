# The wide and full loads, once more

**Problem.** The wide load's peak was 1.7 times that of 702dbc66, for a goal of 2. The full load's was 1.3 times, for 1.5. A lifecycle cost 0.75 of its old CPU, for 0.7.
The [manual](../docs/reference/performance.md) has today's ratios.

Shares and counts here are from single profiles on a busy machine, in the first minutes after a fill. Only the figures that are called quiet come from a machine that ran nothing else.

## The full load

Loading pages took 15% of the CPU, and SQL workers 30% in all. Five times a second a cold database becomes the busiest, and it fetched its pages one by one. Each such query first ran on the loop in vain, and then again on a worker.

**Reading ahead** (aae72364). A miss now reads 16 pages if the database has a larger share of the latest loads than its pages would have of the cache. At that pace it would ask for its pages before the cache turns over.
We chose the rule with a model of one host's cache under this load.

| For each query, in the model | Trips to a worker | Loads | Pages read |
|---|---|---|---|
| As before | 0.105 | 0.150 | 0.23 |
| **The rule** | 0.055 | 0.070 | 0.49 |
| A rule four times as eager | 0.055 | 0.066 | 0.65 |
| Sixteen pages at every miss | 0.058 | 0.062 | 1.05 |

**Kept iterators** (b6959315). To make and free RocksDB's iterator was a third of a load, since it has a part for each file of level 0. The tables change only at a checkpoint, so an iterator can serve one scan after another until then.
[The old objection](cheap-misses.md#a-missing-page) was that an idle one holds on to memtables and files. So none stays idle for over a quarter of a second.

| Quiet: µs to load one of 60,000 pages from six flushes | Six runs, in each of which the two took turns |
|---|---|
| With a new iterator | 25.1; 23.8; 20.9; 23.7; 22.9; 24.3 |
| With a kept one | 15.4; 16.8; 12.7; 13.4; 15.9; 16.7 |

After both changes, loading took 7% and the workers 13.5%, at 8,000 queries a second. The first cluster had been overloaded at that rate, which made its workers open more connections too.
The second made 0.09 trips and 0.12 loads for each query, which is more than the model's, in a cache that the fill had left a minute before.

## The wide load

Loading schemas and compiling took 19%. The suspects that it did not confirm were waking and sleeping at 0.1%, opening connections at 0.2%, page loads at 1%, and reads of RocksDB on the loop at 0.9%.

| Change | Its own gain |
|---|---|
| Connections [get the memory that pages cannot fill](rare-and-cold.md), and pages now count by their room in the cache (48204e35). At 4 KiB each, this load's had seemed to need all of it. | The pool grew from 320 MiB to 560. With the next row's smaller connections, schema loads fell from 0.22 for each query to 0.15. |
| A connection has its lookaside only while it is in use (4cf0a8d2). One that will soon drop its schema gets 32 KiB and compiles there, with few calls into Java. | An idle connection is 6 KiB smaller. Quiet, a join that misses took 46.9, 50.7 and 58.4 µs, against 73.7, 54.5 and 54.3 in the runs between. So the medians differ by 7%, which is within the noise. Taking turns in one process on the busy machine, it was 16%. |
| The first read after a migration runs on the loop (97951f09). Its pages are in memory, but it had gone to a worker. | After the fill, that is most databases' first query. The gain was not timed. |

After the first two, the loop's loads and compilations took 6.4% of the CPU, for 12.2%. Changing the lookaside took 1.1%, so a connection keeps its own while the pool has room.

| Set aside | Why |
|---|---|
| Admit schemas to the pool by their counts of uses | In a model, 0.087 misses for 0.093. The pool's size matters far more: half of it gave 0.156. |
| Checkpoints of 24 MiB | Reasoned only. Few records are touched twice even then, so it would gain about 1%. |
| No call into Java for an allocation | Reasoned only. That call is where a statement's memory, time and stack are limited. |
| Parse tokens by hand | Reasoned only. It would gain about 1%, in code that guards all data. |

An earlier try had found [no gain in compiling in the lookaside](cheap-misses.md#a-missing-connection). Its 6 KiB were probably too little for a join.

## A lifecycle

| Change | Its own gain |
|---|---|
| The search for a deleted database's keys uses kept iterators | From 2.1% of a lifecycle to 0.9%. The first profile was among 200,000 databases, and the second among 36,000. |
| A deleted database's connection becomes a spare, if no other has had its schema (24fdc830) | A lifecycle with its own schema opened a connection, and left it in the pool. `WriteCostTest` now holds that to under 0.05 opens. |
| Management calls' answers go straight to the socket (be68884a) | Sending them took 1.5%; it was not profiled again. [That path existed](cost-of-a-lifecycle.md#what-each-change-gained) and had shown no gain, because a reserved probe kept every change from it. |
| An unchanged page 1 gives its array to the next write, and a schema's first page is read into a used one (4f38c946) | In `WriteCostTest`, a write allocates 4 KiB less, and a lifecycle 11. |

## The profiles beside the roofline

| % of the hosts' CPU | Wide, 8,000 a second, with the first two changes | Full, 8,000 a second, at aae72364 | Lifecycles alone, at b6959315 |
|---|---|---|---|
| Sockets, TLS and syncs | 13 | 16 | 22 |
| Raft, and applying its entries | 7 | 6 | 7 |
| Running SQL | 15 | 17 | 11 |
| Loading schemas and compiling | 16 | 4 | 11 |
| Loading pages | 0 | 7 | 0 |
| Checkpoints, flushes and compactions | 5 | 11 | 1 |
| Tokens and routes | 4 | 1 | 2 |
| The JVM's compilers and its collector | 12 | 9 | 9 |
| The rest: HTTP, JSON, the catalog, management calls and usage | 30 | 29 | 37 |

Most of either load is [what a usual query costs](rare-and-cold.md#the-profile-beside-the-roofline). These are the parts that each adds, and their floors.

- **Wide.** A missed schema costs about 50 µs with warm caches, so 0.15 of them should add 8 µs to a query. On the busy machine, that row was 57 µs, of which the lifecycles had about 10. Statements that are compiled for the first time are a part of the gap, and cold caches are the rest.
- **Full.** A load costs about 15 µs with warm caches, so 0.12 of them should add 2 µs and the copying of further pages. They took 26. A seek then passed over 20 files of level 0, and the fill's compactions took another 37 µs.
  With that debt paid, and before these changes, loading had fallen from 15% to 8% and compactions to under 1%. 702dbc66 is also at its best on this load, since its 1,000 databases need few connections.
- **A lifecycle.** Its floor is [about 2 ms](cost-of-a-lifecycle.md#the-roofline). Outside SQLite, the kernel, TLS and RocksDB, no method of ours takes 2%. The cause is still how much distinct code runs, each piece of it cold.

## One quiet run

Four clusters ran side by side, on eight cores each and one disk, with `peak:30`. This release was 4f38c946, which does not read ahead yet.

| | 702dbc66 | 4f38c946 |
|---|---|---|
| Full load's peak; µs a query there | 7,840; 382 | 10,649; 277 |
| Wide load | The time ran out just after the fill. | It held 14,909 for six seconds, at 199 µs. Then the time ran out. |

So the full load was at 1.36, and that miss led to the reading ahead. Its answers were all right; the wide runs never came to their check.
We had guessed 180 s for the wide fills. Beside the full ones, which write tens of gigabytes, they took 280 and 321 s.
