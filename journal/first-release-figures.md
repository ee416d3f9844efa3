# The figures of the first release

These runs were made on f6cb6e1 or before it, so on the data path that has since been replaced. They are kept as the mark to measure against.
[Performance](../docs/reference/performance.md) has the current ones.

Unless a section says otherwise, the figures were taken on one virtual machine with 32 AMD EPYC cores and 125 GiB, with JDK 25 and SQLite 3.40.
The nodes and the load generator shared it, over loopback, with fsync, authentication and three replicas on.
*Idle* means that nothing else ran on the machine. Elsewhere **other work ran on it too**, and the result gives the load average.
Counts do not depend on that. Waits and CPU do, by up to a factor of two.

## Against the targets

| Measure | Target | Measured | |
|---|---|---|---|
| [Queries per core](comparison.md), 10,000 databases | 2 times PostgreSQL; 5 times workerd | 0.85 times; 2.9 times | missed |
| [The same with 400,000 active of 1 million](#a-million-databases) | 70% of that | 59 to 62% | missed |
| Create, migrate, seed and first answer | 5 times the best peer | 0.5 times, from a cold start | missed |
| One hot database | 20,000 reads; 5,000 writes a second | 32,607; 9,263 | met |
| Memory of an open idle database; of a sleeping one | 64 KiB; no heap | [25 KiB](../docs/use/sql.md); [no heap](../docs/operate/scale.md) | met |
| Disk for a small database | 16 KiB a replica | 1 to 6 KiB | met |
| [p99 at 70% of the peak](#the-main-job): read; write; create to first answer | 5; 10; 50 ms | 13; 18; 54 ms | missed |
| [There, a sleeping database's first query](#sleeping-databases): small; 40 MB | 15 ms | 17; 18 ms | missed |
| [There, a bystander's read](#overload-and-noisy-neighbours) beside scans; held transactions; a viral database | 10 ms | 9.5; 7.5; 11 ms | met; met; missed |
| [There, waits with the centre down](#the-main-job) | unchanged | unchanged | met |
| [Goodput at twice the peak](#overload-and-noisy-neighbours) | 90%, and the rest refused at once | 140%; the median refusal takes 1.5 ms | met; missed on one core |

Where a measure was repeated, this is the median.
The [journal](cost-of-a-query.md) says what was tried for each miss, and what limits it.

## The main job

```sh
bin/flotilla warm && bin/flotilla up --detach
export FLOTILLA_JAVA_OPTS="-XX:+UseZGC -Xms8g -Xmx8g"
bin/flotilla bench overload --databases 10000 --threads 12 --lifecycles 100 --seconds 15 --queries 900000
bin/flotilla bench --databases 10000 --threads 12 --rate RATE --lifecycles 0 --warm-up 6 --seconds 15 --keep
```

`overload` finds the peak with 256 clients that each wait for their answer, then offers 70% of it, and twice it. Creates, deletes and
a small account at 200 queries a second go on throughout. `RATE` is that 70%. The last command ran twice, and the second time both control nodes were killed once its databases were made.

Three fleets, each of three sites of one node, on an idle machine at commit 9e1b11a. At 70% there was no error or wrong answer.

| At 70% of the peak, in ms: p50; p99; p99.9 | First fleet | Second | Third |
|---|---|---|---|
| The peak, a second | 49,296 | 59,295 | 61,168 |
| Warm read | 1.8; 12; 31 | 1.8; 14; 52 | 1.7; 13; 53 |
| Write | 4.7; 17; 36 | 4.6; 18; 62 | 4.5; 19; 59 |
| Create to first answer | 24; 54; 65 | 23; 60; 137 | 23; 50; 87 |
| Later, with no creates or deletes: read | 1.0; 6.5; 19 | 1.3; 7.8; 19 | 1.4; 7.4; 15 |
| Write | 2.9; 10; 23 | 3.6; 12; 23 | 3.9; 11; 19 |
| The same with the centre down: read | 1.1; 8.9; 30 | 1.3; 6.5; 14 | 1.2; 6.3; 13 |
| Write | 3.2; 14; 46 | 3.7; 9.5; 18 | 3.3; 9.1; 17 |

The first fleet's virtual cores waited 198 s for their host's, against 20 and 7 s for the others.

### Sleeping databases

```sh
bin/flotilla up --detach --object-memory 134217728
bin/flotilla bench wakes --databases 10000 --threads 12 --rate RATE --lifecycles 100 --idle 4 --warm-up 10 --seconds 40
```

With so little memory, 4,500 databases are open and as many wake each second, so one sleeps after about a second. A *first query* follows at least 4 s of rest.
Each fleet ran `overload` first, for its own `RATE`. The machine and the commit are those above, and there was no error. The large databases are 40 of
40 MB, of which one random row is read. The operating system had their files cached.

| At 70% of the peak, in ms: p50; p99 | First fleet | Second | Third |
|---|---|---|---|
| The peak, a second | 54,234 | 51,035 | 48,901 |
| First query of a small database; over 12,000 each | 3.1; 17 | 2.8; 17 | 2.6; 13 |
| Of a large one; 402 each | 3.3; 22 | 2.8; 18 | 2.7; 13 |
| Other reads | 3.1; 20 | 2.7; 19 | 2.4; 14 |

A first query waits about as long as other reads: the time goes in the queue that they share.

## The three failures of scale

Each scenario kills and starts the nodes of a cluster on this machine, and prints its figures as JSON. It counts the
store's operations in PostgreSQL itself, whose server needs `shared_preload_libraries = pg_stat_statements`.
`e2e/src/scale.test.ts` runs a short form of each.

```sh
bin/flotilla up --detach --catalog JDBC-URL
bin/flotilla bench cold-caches --catalog JDBC-URL --databases 20000 --rate 5000
bin/flotilla bench big-tenant --catalog JDBC-URL --databases 80000 --rate 2000

bin/flotilla up --detach --catalog JDBC-URL --nodes-per-site 3 --object-memory 134217728
bin/flotilla bench mass-restart --catalog JDBC-URL --databases 1000000 --rate 1000
```

### Cold caches

Every edge is restarted, and at once gets queries by name for 30 s, with 1,000 more a second for names that do not
exist. Commit 918fab7, with the nodes and the generator on 6 cores, load average 37 to 69.

| | Route misses | Calls to control | Store operations | Wrong answers | Timed out | Refused with 429 |
|---|---|---|---|---|---|---|
| Control up | 53,479 | 0 | 30, all the sequencer's probe of once a second | 0 | none | 10% |
| Control killed | 54,599 | 0 | 0 | 0 | none | 9% |

The restart also leaves every JVM [cold](#cold-nodes), and on so few cores they cannot take this rate for the first seconds.

### Every node restarted at once

1,000,000 seeded databases on 11 nodes. Commit 663e39d, load average 72 to 111.

| | Heartbeats a second | In the busiest second | Store operations |
|---|---|---|---|
| Steady, 30 s | 4.5 | 7 | 96: probes, a scrub and a trim |
| From the restart, 49 s | 3.9 | 8 | 53: probes and the takeover |

Control served no heartbeat. The fleet was healthy after 19 s, and then answered 30,054 queries with no error.
The cluster's folder took 16 GiB, or under 6 KiB for each replica of a database.

### One large, careless tenant

An account creates 80,000 databases in 80 s, writes to each, and makes 2,000 more writes a second. 30% of its creates are
sent twice, cut off and repeated, or cut off and abandoned, and the sequencer is killed three times.
Commit 4c1dde7, load average 43 to 59.

| | |
|---|---|
| Creates that hung up before their answer | 16,377 |
| Databases in the list, in usage, and on shards | 85,450 each, so no orphan; 5,450 are abandoned creates that took effect |
| Writes made, and in usage | 238,145 each |
| From a write's acknowledgement until usage shows it; 273 samples | p50 0.14 s, p99 0.84 s, longest 1.1 s |
| Store operations a second | 320 |

## Failover

```sh
bin/flotilla bench failover --databases 2000 --rate 2000 --trials 6 --down 3
```

A site's node is killed or paused for 3 s, while the load enters at the other sites. A shard answers again once it has
acknowledged a write that was due after the fault, and no later request fails. Commit 67daaec, with the nodes and the generator on 6 cores,
load average 88. No query failed.

| 6 trials of each, so 24 shards | Until a shard answers: p50; longest | Reads of databases led elsewhere: p99; longest |
|---|---|---|
| Killed | 0.90 s; 1.44 s | 166 ms; 851 ms |
| Paused | 0.88 s; 1.42 s | 269 ms; 525 ms |

In each kill trial but the first, half of the load enters at the node that the last one restarted.

## Cold nodes

A new JVM is several times slower than a warm one. A node shortens that with a JDK AOT cache, which [`flotilla warm` makes](../docs/operate/deployment.md), and it takes its
shards back one by one, after 10 to 15 s as a follower.

A local cluster has no cache, unless `flotilla warm` is run before it. Making it takes 90 to 180 s of CPU.

## Overload and noisy neighbours

At twice the peak, the three fleets of [the main job](#the-main-job) held no election.

| Waits in ms: p50; p99 | First fleet | Second | Third |
|---|---|---|---|
| Goodput, of the peak | 161% | 140% | 138% |
| An answer | 20; 462 | 23; 880 | 23; 828 |
| A refusal | 0.8; 332 | 1.6; 890 | 1.5; 849 |
| The small account's reads | 15; 88 | 16; 61 | 16; 49 |

The small account had no error. Goodput passes the peak because a flood forms larger batches than 256 clients do. The longest waits are in a flood's first seconds.

Smaller nodes do less well. With two cores each, goodput was 92 to 116%, the median refusal took 20 to 71 ms, and a read's p99 at 70% was 99 to 133 ms.
With one core, goodput was 66 to 75%, and in one run the small account had 45 refusals. Such an edge refuses at most two queries for each that it takes,
and what is beyond that waits at the client. The [journal](front-loops.md) has those runs.

```sh
bin/flotilla bench neighbours --databases 10000 --threads 12 --rate RATE --seconds 10
```

`neighbours` times ordinary accounts beside one that misbehaves. Here they ran at 70% of the peak, on the same three fleets, with no creates or deletes. They saw no error.

| Their warm reads, in ms: p50; p99 | First fleet | Second | Third |
|---|---|---|---|
| Alone | 1.0; 5.6 | 1.1; 6.1 | 1.1; 6.0 |
| Beside 12 long scans | 1.8; 9.3 | 2.2; 12 | 1.9; 9.5 |
| Beside 300 held transactions, each with another queued | 0.9; 5.4 | 1.2; 7.9 | 1.1; 7.5 |
| Beside one database at 10,000 more queries a second | 1.1; 7.0 | 1.7; 14 | 1.7; 11 |

On one core, this ran three times on `up --sites 1`, with the node restarted under `taskset` on a core of its own. Commit 310ce64;
the generator shared the other cores, at a load average of 38 to 55. The neighbours saw no error.

```sh
bin/flotilla bench neighbours --databases 200 --rate 300 --seconds 12 --scans 24 --held 50 --viral-rate 1000 --threads 1
```

| Their warm reads, in ms | p50 | p99 |
|---|---|---|
| Alone | 1.6; 1.9; 1.5 | 15; 14; 13 |
| Beside 24 long scans | 1.2; 1.2; 0.9 | 9.5; 11; **81** |
| Beside 50 held transactions | 1.3; 1.4; 0.9 | 27; 17; 9.8 |
| Beside one database at 1,000 queries a second | 1.1; 1.3; 0.8 | 25; 31; 16 |

When 24 scans start in the same instant, neighbours wait up to 50 to 170 ms, once.

```sh
cd e2e && npm run abuse
```

This times 200 reads a second on a node of one core, for 15 s beside each abuse. Three runs at commit 2b3a3f4 alternated with three at 669d977, which has
no [ration](../docs/reference/limits.md#large-requests-and-answers). The clients had one other core, and the machine's load average was 11 to 45. The reads saw no error.

| Clients that each send, again and again | The reads' p99 in ms | At 669d977 |
|---|---|---|
| None | 4.4; 4.4; 4.4 | 4.2; 4.1; 5.3 |
| 8, a statement that allocates 512 MiB | 18; 19; 19 | 99; 59; 71 |
| 4, a request of 15 MB | 15; 13; 14 | 202; 241; 377 |
| 8, small rows without end | 7.2; 7.9; 9.8 | 176; 177; 164 |
| 8, rows of 100 KB without end | 8.1; 21; 15 | 648; 227; 317 |
| 4, an answer of 250,000 rows and 20 MB | 30; **64**; 48 | 229; 100; 128 |
| 8, a `LIKE` that runs for minutes | 15; 15; 19 | 29; 29; 24 |

The longest single wait was 168 ms. The [journal](large-messages.md) has the causes, and what is left.

## Each interface, at two sizes

```sh
cd e2e && npm ci && npm run wide
```

Medians of five runs through Turso's clients, whose own time is included. Commit 4e8214a on an idle machine, but for
the list, which is from commit 9ecc588 at a load average of 50 to 118. Ten times the input took at most 11.1 times as long.

| In ms, for the smaller and the larger input | Over HTTP | Over WebSocket |
|---|---|---|
| A result of 20,000; 200,000 rows | 118; 1,271 | 115; 1,116 |
| The same through a protobuf cursor | 369; 3,317 | 188; 1,653 |
| The same through a JSON cursor | 320; 2,843 | |
| A value of 0.7; 7 MB, written and read | 70; 438 | 52; 474 |
| A batch of 2,000; 20,000 inserts | 55; 401 | 44; 441 |
| An interactive transaction of 30; 300 statements | 85; 745 | 25; 235 |
| 100; 1,000 writes at once | 107; 1,182 | 43; 282 |
| A migration of 100; 1,000 tables | 20; 202 | 20; 175 |
| The first query of a sleeping database of 4; 40 MB | 2.8; 2.5 | |
| A list of 16,000; 160,000 databases | 214; 1,925 | |

`bin/flotilla --version` takes 0.65 to 0.81 s, at a load average of 75. [Imports and exports](../docs/use/import-export.md) and [branches](#branches) are timed apart.

## A million databases

```sh
bin/compare --systems flotilla --databases 1000000 --clients 256 --remote 0 --seconds 20 --active 10000,400000,10000,400000,10000,400000
```

One fleet on 4 cores, at commit 7dc56c8. Other work shared the machine, and those cores too.

| Active databases | Queries a second | CPU µs a query | p99 ms |
|---|---|---|---|
| 10,000 | 20,146; 17,721; 20,651 | 147; 170; 159 | 42; 49; 43 |
| 400,000 | 13,259; 13,635; 13,281 | 251; 273; 263 | 89; 85; 88 |

Creating and seeding them ran at 1,478 a second. In a like run just before commit aafb752, each site's node held a replica of all of them, and the whole map, in under 1 GiB of disk.
The one that was watched kept 17,400 open in 614 MiB, by its own count, and its resident memory peaked at 3.3 GiB.

## Branches

```sh
bin/flotilla bench branches
```

Commit 9dfdfd1, three sites of one node on an idle machine. These are the ranges of three runs. Each timed branch was checked to hold every write
that was acknowledged before it, and none that was sent after it.

| Branch to first answer, in ms; 1,000 each, one at a time | p50 | p99 | Writes to the source meanwhile |
|---|---|---|---|
| Source of 40 MB | 7.5 to 9.4 | 15 to 17 | over 5,000 |
| Source of 1 GB | 6.6 to 8.0 | 12 to 13 | over 3,600 |

| Reads of a new branch of 5 MB, in ms | One row, p50 | One row, p99 | Every row, p50 |
|---|---|---|---|
| Depth 1 | 0.39 to 0.49 | 2.4 to 3.2 | 14 to 20 |
| Depth 1,000 | 0.43 to 0.50 | 3.7 to 5.3 | 20 to 27 |

| 30,000 creates, 384 at once | A second | Of 1,000 sampled, on each of the 12 shards |
|---|---|---|
| Empty | 10,799 to 11,650 | 68 to 108 |
| From a template of 1 MB | 7,441 to 8,130 | 60 to 106 |

A template gives 64 to 73% of the rate of empty creates. Both are above the design's 6,000 a second.

### Disk use under churn

```sh
bin/flotilla bench churn
```

An hour, just before commit 9ceefc0, with a history of 60 s. Eight sources of 5 MB are written to, branched twice a second each, and
replaced every 200 branches. Each branch rewrites 100 KB, and is checked and deleted 10 s later. That made 57,600 branches and 8 GiB of writes,
with no failed call or wrong answer. Each host's data folder was measured once a minute:

| MiB in minutes | 1 to 10 | to 20 | to 30 | to 40 | to 50 | to 60 |
|---|---|---|---|---|---|---|
| Mean | 305 | 304 | 301 | 310 | 287 | 312 |
| Most | 430 | 474 | 467 | 522 | 524 | 478 |
| Mean, with an idempotency key on every change (`--keyed`; commit 810a233) | 296 | 317 | 320 | 329 | 353 | 389 |

Keys are kept for a day, so with them the disk grows for that long.

## Moves

```sh
bin/flotilla bench moves --rate 2000 --moves 10 --megabytes 40
```

Commit 91e06cd. Three sites and the generator shared six cores, and the rest of the machine had a load average of 50 to 79.
One database took 2,000 queries a second, half of them writes. A move's *pause* is the longest wait of any query from the order until
0.5 s after the end, so it includes the copy's interference. *At rest* is the longest wait in as long a time with no move.

| Runs, in order | Moves | Pause in ms, median and most | At rest, median and most | Seconds a move, median |
|---|---|---|---|---|
| Small, on nodes just started; its history grew to 181,000 commits | 20 | 101, **263** | 57, 152 | 3.0 |
| 40 MB | 10 | 74, 140 | 42, 49 | 1.5 |
| 1 GB | 2 | 119 and 147 | 64 and 120 | 22 and 24 |
| Small | 12 | 56, 132 | 49, 134 | 0.4 |

No query failed, no move was called off, and usage was exact. The first run's longest pause misses the aim of 200 ms.
Over the first three runs the source held queries for 13 ms on average. On cores that other work saturated, pauses reached 1.4 s and
waits at rest 1.0 s. Moves between regions have not been timed.

## The catalog

```sh
bin/flotilla up --detach --catalog JDBC-URL
bin/flotilla bench turnover --catalog JDBC-URL --databases 450000 --seconds 60 --threads 4
```

One run, on three sites and PostgreSQL 15, at a load average of 63. Earlier runs had filled the fleet to 12,050,000
empty databases. No call had an idempotency key.

| | |
|---|---|
| Creates a second, and as many deletes | 6,000, with no error |
| Their wait, p50 and p99 | 179 ms and 727 ms |
| Store operations a second, counted in PostgreSQL | 377 |
| The sequencer's loop; its RocksDB threads | 0.43 cores; 0.57 cores |
| The sequencer's live heap; its disk | 21 MiB; 1.8 GiB |
| From `kill -9` of the sequencer to the next create | 2.0 s |
| Refilling an emptied PostgreSQL (12.9 million rows), with changes refused | 235 s |

## A node, by its number of databases

Three sites of one node, so that each node has a replica of every database and the whole map. The databases are those of `bench fill`.
Commit 9ceefc0, which had an earlier store on disk, with an AOT cache and JVMs sized for 2 cores, on one machine whose 18 cores were shared with other work. One node was started three times: after a kill,
and twice after a planned stop. A minute later it was measured for a minute.

| Databases | Live heap | Resident | Descriptors | Idle CPU, of a core | Start to `/ready` | CPU of the start | Load average | Disk |
|---|---|---|---|---|---|---|---|---|
| 10,000 | 19.5 MiB | 460 MiB | 103 | 4.5% | 2.5 to 4.2 s | 3.2 to 4.9 s | 81 | 263 MiB |
| 100,000 | 19.4 MiB | 496 MiB | 118 | 4.3% | 4.9 to 5.1 s | 4.9 to 5.0 s | 81 | 750 MiB |
| 1,000,000 | 19.5 MiB | 629 MiB | 138 | 4.0% | 1.5 to 2.7 s | 2.6 to 4.9 s | 38 | 6,204 MiB |

A sleeping database takes no heap and no CPU. The start follows the machine's load, not the number of databases.
