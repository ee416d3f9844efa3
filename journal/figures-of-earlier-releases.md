# The figures of releases 0.2.0 and 0.3.0

These stood in the manual until 0.4.0. [Performance](../docs/reference/performance.md) has the current ones.

The figures were taken on an idle virtual machine with 32 AMD EPYC cores and JDK 25. The servers and the clients had separate cores of it, and talked over
loopback. Flotilla ran with fsync, authentication and three replicas, and every answer was checked. A cell has the median of three runs, and their range in
brackets. f6cb6e1 is the first release. Each table names its commit, and says which columns did not alternate in one run. The [journal](comparison.md) has every run, and
[Scale](../docs/operate/scale.md) the runs on many machines.

## Against the targets

| Measure | Target | Measured | Result |
|---|---|---|---|
| [CPU a query](#beside-other-systems) over PostgreSQL's, 256 clients | 0.5 | 0.66 | missed |
| With mixed schemas | 0.5 | 0.69 | missed |
| With 32 clients | 0.6 | 1.05 | missed |
| With 32 clients and mixed schemas | 0.6 | 0.91 | missed |
| Queries a core over workerd's, from separate runs | 5 | 5.1 | met, by less than runs vary |
| One hot database's reads, over PostgreSQL's | 1 | 0.45 | missed |
| Its writes | 1 | 1.1 | met |
| Warm creates a second, over PostgreSQL's | 5 | 1.6 | missed |
| [Queries a second with 400,000 active](#a-million-databases) of a million, over those with 10,000 | 70% | 53% | missed |
| [Peak on 8 cores](#cores-and-rest) over that on one, in one run | 5 | 8.7 | met |
| An idle node, of a core | 1.5% | 2.6% | missed |
| [Peak of the main job](#the-main-job) over f6cb6e1's, from separate runs | 2.5 | 2.0 | missed |
| Its CPU a query at 11,000 a second, likewise | 0.4 | 0.59 | missed |
| Its p99 at 70% of the peak, after a warm-up: read | 5 ms | 7.8 ms | missed |
| Write | 10 ms | 16 ms | missed |
| Create to first answer | 50 ms | 51 ms | missed |
| [A sleeping database's first query](#sleeping-databases) there, p99 | 15 ms | 7.7 ms | not shown: the load was lower, and some were awake |
| [Goodput at twice the peak](#overload) | 90% | 107% | met |
| The same on one core | 90% | 115% | met in two runs of three |
| The median refusal at twice the peak | at once | 17 ms | missed |
| The same on one core | at once | 15 ms | missed |
| [A bystander's read](#small-nodes) on one core at 70% of the peak, p99 | 10 ms | 25 ms or more, and some refusals | missed |
| [A rolling restart](#a-rolling-restart): errors | none | none | met |
| Its p99 | 50 ms | 215 ms | missed |
| [A scan of 500 MB](#scans-branches-and-creates), over the `sqlite3` shell's time | 2 | 2.5 | missed |

## Beside other systems

```sh
bin/flotilla warm
compare="bin/compare --databases 10000 --open 0.7"
$compare --systems flotilla --seconds 8 --warm-up 70 --hot --schemas shared,mixed
$compare --systems postgresql --seconds 4 --warm-up 4 --hot --schemas shared,mixed
$compare --systems pg-tuned --seconds 4 --warm-up 4
```

`bin/compare` runs one workload on each system in turn: reads and 10% increments by key, Zipf 0.99.
Flotilla keeps three replicas, and the peers keep one. `--systems old=FOLDER` runs the build in another checkout.

A majority confirms each read's leader. The other tables of this page are from builds that read under a lease, so their reads are cheaper than today's by about this much.
These two columns alternated, each with `$compare --systems flotilla --seconds 8 --warm-up 70 --hot`:

| 10,000 databases on 4 cores | Confirmed reads, 6c2625c | Under a lease, 923f892 |
|---|---|---|
| Queries a second, 256 clients | 58,195 (55,787 to 59,599) | 56,471 (54,881 to 66,153) |
| CPU µs a query | 57 (55 to 59) | 58 (49 to 59) |
| Queries a second, 32 clients | 29,314 (28,886 to 31,531) | 37,022 (35,987 to 39,130) |
| CPU µs a query | 109 (100 to 111) | 87 (80 to 89) |
| Open loop at 70% of its own peak: p50 of reads, in ms | 2.1 (2.0 to 2.7) | 0.76 (0.75 to 0.97) |
| p99 of reads | 11 (11 to 21) | 29 (7.8 to 62) |
| p99 of writes | 13 (13 to 21) | 34 (15 to 73) |
| One hot database, 64 clients: reads a second | 43,498 (43,148 to 46,287) | 50,512 (48,618 to 50,689) |
| Writes a second | 18,471 (17,286 to 20,628) | 18,963 (18,000 to 20,728) |
| Creates a second, from a cold start | 1,010 (1,009 to 1,139) | 1,067 (783 to 1,193) |

| 10,000 databases on 4 cores | Flotilla, 5fd3ab03 | PostgreSQL | Tuned, from a separate run |
|---|---|---|---|
| Queries a second, 256 clients | 64,401 (63,309 to 72,405) | 44,807 (43,246 to 47,989) | 54,211 (53,951 to 57,339) |
| The same, mixed | 59,939 (58,955 to 63,624) | 44,974 (38,467 to 47,847) | not run |
| CPU µs a query, 256 clients | 52 (46 to 52) | 79 (73 to 83) | 59 (56 to 60) |
| The same, mixed | 55 (50 to 55) | 79 (74 to 93) | not run |
| Queries a second, 32 clients | 38,697 (36,635 to 41,304) | 44,978 (40,102 to 46,694) | 48,965 (46,304 to 52,804) |
| CPU µs a query, 32 clients | 82 (76 to 86) | 78 (75 to 87) | 64 (59 to 68) |
| The same, mixed | 75 (67 to 92) | 83 (80 to 88) | not run |
| Open loop at 70% of its own peak: queries a second | 45,194 (44,356 to 50,656) | 32,610 (30,414 to 33,444) | 37,798 (37,674 to 40,151) |
| p50 of reads, in ms | 1.0 (0.86 to 1.1) | 0.31 (0.31 to 0.32) | 0.30 (0.28 to 0.30) |
| p99 of reads | 19 (8.4 to 33) | 2.5 (1.5 to 2.7) | 2.0 (1.6 to 2.4) |
| p99 of writes | 27 (15 to 42) | 4.3 (2.7 to 4.3) | 2.8 (2.3 to 3.1) |
| p99 of reads, mixed | 11 (10 to 23) | 1.7 (1.3 to 1.9) | not run |
| p99 of writes, mixed | 18 (17 to 29) | 3.0 (2.8 to 3.0) | not run |
| One hot database, 64 clients: reads a second | 51,977 (48,285 to 56,755) | 115,020 (103,485 to 119,297) | not run |
| Writes a second | 19,751 (19,728 to 20,833) | 17,859 (15,430 to 20,084) | not run |
| Creates a second, from a cold start | 1,182 (892 to 1,263) | 1,072 (1,060 to 1,130) | 1,064 (958 to 1,203) |
| 5,000 more once warm, each with its own schema | 1,543 (1,497 to 1,548) | 994 (991 to 1,094) | not run |

Flotilla and PostgreSQL alternated in one run. The tuned column did not: it is from [another](comparison.md#the-rebuilt-data-path-beside-postgresql), on the same kind of
machine, where PostgreSQL took 82 µs a query with 256 clients and da2eb7d2 took 44. So Flotilla's query may have grown dearer since that commit.

Two [separate runs](comparison.md#where-f6cb6e1-stands) of `--systems workerd` took 261 and 304 µs a query with
256 clients. The target above uses the better one. There f6cb6e1 took 99 µs, and PostgreSQL 84.

| Part | Method |
|---|---|
| Cores | All of a system's processes share 4. The client has the next 8. |
| CPU | Of all its processes and their descendants, over the queries answered. |
| Flotilla | A default local cluster of five nodes. 20% of queries enter at another site (`--remote`). |
| PostgreSQL 15 | A schema for each tenant, prepared statements, and no autovacuum or checkpoint. A tenant keeps to one of 256 connections. A query that finds it busy is pipelined, so none waits in the client. |
| `pg-tuned` | The same on 16 connections, its fastest. Separate apps could share so few only through a pooler, which is not counted. |
| workerd | A Durable Object for each database, and a process for each core. Clients go straight to the right one. |
| Variants | In `shared` all databases have one schema. In `mixed` every second one has its own table, column and statements. |
| Warm-up | One write to each database, then load until the JVMs' compilers take under 2% of the CPU, for at most `--warm-up` seconds. Flotilla's first took 32 to 36 s. |
| Open loop | Poisson arrivals at a share of the system's own peak, on about 512 connections to each server. A wait counts from when its request was due. Its rows have 0 for clients, and the rate and CPU of reads and writes together. |

Compare waits only in the open loop. In a closed one, clients gather behind the busiest connection, and the p99 measures that.

### A million databases

```sh
bin/compare --systems flotilla --databases 1000000 --clients 256 --seconds 15 --active 10000,400000
```

These are from a noisy, shared machine of 8 cores, of which the servers had 4. Each column is a separate run on one fleet, which measured each count three to six times. `--active` takes a count again for that.

| Queries a second | bc2504cd with the change of dbcb4cb7 | b0c96e48 |
|---|---|---|
| 10,000 active | 55,586 (46,179 to 58,032) | 73,393 (62,234 to 86,050) |
| 400,000 active | 29,583 (23,888 to 31,091) | 37,725 (33,254 to 41,638) |
| The second over the first | 53% | 51% |

## The main job

```sh
bin/flotilla warm && taskset -c 0-11 bin/flotilla up --detach
export FLOTILLA_JAVA_OPTS="-XX:+UseZGC -Xms8g -Xmx8g"
bench="taskset -c 12-31 bin/flotilla bench"
$bench overload --databases 10000 --threads 16 --lifecycles 100 --seconds 8 --queries 2000000
$bench --databases 10000 --threads 16 --rate RATE --lifecycles 100 --warm-up 10 --seconds 15 --keep    # 70% of that peak
$bench --databases 10000 --threads 16 --rate 11000 --lifecycles 0 --warm-up 4 --seconds 6 --keep
```

[`bench`](../docs/reference/performance.md#how-bench-measures) sends joins, lookups and writes to small apps. `overload` finds the peak with 256 clients that each wait for their answer, then
offers 70% of it, and twice it. 100 databases a second are created and deleted throughout. Each release ran its own `bench`, f6cb6e1 with `--queries 800000`.

| Five nodes on 12 cores; waits in ms | 5fd3ab03 | f6cb6e1, from a separate run |
|---|---|---|
| Peak, queries a second | 94,081 (80,519 to 99,398) | 46,426 (41,986 to 52,996) |
| At 70% of its own peak, after a warm-up: CPU µs a query | 139 (137 to 153) | 248 (242 to 279) |
| Read, p50 | 0.44 (0.44 to 0.50) | 1.9 (1.4 to 2.8) |
| Read, p99 | 7.8 (6.1 to 14) | 10 (7.9 to 14) |
| Write, p50 | 4.2 (4.0 to 5.9) | 5.0 (3.9 to 6.8) |
| Write, p99 | 16 (13 to 31) | 16 (12 to 21) |
| Create to first answer, p99 | 51 (42 to 90) | 46 (39 to 60) |
| The same load with no warm-up, in `overload`: read, p99 | 14 (9.8 to 25) | 16 (13 to 17) |
| Write, p99 | 26 (16 to 46) | 23 (19 to 24) |
| Create to first answer, p99 | 79 (44 to 136) | not recorded |
| At 11,000 a second, with no creates: CPU µs a query | 252 (251 to 288) | 424 (396 to 446) |
| Read, p99 | 2.1 (2.1 to 2.9) | 4.3 (4.0 to 4.4) |
| Write, p99 | 5.3 (4.9 to 6.2) | 7.3 (7.2 to 7.3) |

The two columns did not alternate. f6cb6e1 alternated with 3d9d716a on the same kind of machine, and the peaks there had the same ratio, 2.0.
At 70%, 5fd3ab03 is offered twice as many queries as f6cb6e1. No query of those spans failed.

### Overload

| At twice its own peak | 5fd3ab03 on 12 cores | f6cb6e1 on 12 cores | [A core for each site's node](#small-nodes) |
|---|---|---|---|
| Right answers, % of the peak | 107 (105 to 122) | 121 (120 to 128) | 115 (86 to 133) |
| Reads refused, % | 45 (38 to 46) | not recorded | 42 (32 to 57) |
| Writes refused, % | 46 (39 to 46) | not recorded | 43 (32 to 57) |
| A refusal's wait in ms, p50 | 17 (6.0 to 22) | 3.4 (3.1 to 6.3) | 15 (9.4 to 19) |
| p99 | 567 (529 to 676) | 713 (624 to 727) | 863 (402 to 1,076) |
| A small account's reads meanwhile, p99 | 59 (57 to 61) | not recorded | 287 (151 to 340) |

No two of these columns alternated. The first two are from the runs above. In the first, the small account was never refused.

### Sleeping databases

```sh
taskset -c 0-11 bin/flotilla up --detach --object-memory 33554432
$bench wakes --databases 10000 --threads 12 --rate 30000 --lifecycles 100 --idle 4 --large 10 --warm-up 15 --seconds 15
```

| Five nodes on 12 cores; waits in ms | 5fd3ab03 |
|---|---|
| Databases awake | 8,190 (8,190 to 8,190) |
| Wakes a second, by the hosts' count | 1,034 (1,032 to 1,038) |
| Read of a small database after 4 s of rest, p50 | 1.6 (1.6 to 1.9) |
| The same, p99 | 7.7 (7.6 to 13) |
| Of one of 40 MB, p50 | 3.0 (2.3 to 3.1) |
| The same, the longest of about 38 | 4.8 (4.4 to 6.6) |
| Other reads, p50 | 0.80 (0.77 to 0.87) |
| The same, p99 | 6.7 (6.4 to 10) |

These do not show that the target of 15 ms is met. The load is a third of the main job's peak, and the target is for 70%. By the first two rows a database sleeps
after about 8 s of rest, so some of the small ones were still awake, and the large ones, which are read every 4 s, may never have slept.

## Scans, branches and creates

```sh
sqlite3 s.db "CREATE TABLE t (id INTEGER PRIMARY KEY, n, body);
  WITH s(i) AS (VALUES (1) UNION ALL SELECT i+1 FROM s LIMIT 500000) INSERT INTO t SELECT i, i, randomblob(980) FROM s"
bin/flotilla org create demo && bin/flotilla db import s s.db
```

The scan is `SELECT count(*), sum(length(body)), sum(n) FROM t`, sent with `curl` to the clusters of [the main job](#the-main-job), so these columns did not alternate either.
A run's figure is the median of five scans, and of three by the shell.

| 513 MB, in seconds | 5fd3ab03 | f6cb6e1, from a separate run |
|---|---|---|
| A scan | 0.51 (0.51 to 0.51) | 3.4 (2.2 to 4.2) |
| The first of the five | 1.1 (0.99 to 1.1) | not recorded |
| The same scan by the `sqlite3` shell | 0.21 (0.20 to 0.25) | 0.22 |

The next two columns alternated in one run, on clusters that had served the main job. The import is the one above.

```sh
$bench branches --source-mb 40 --branches 200 --depth 2 --creates 20000
```

| | 6400716c | f6cb6e1 |
|---|---|---|
| Empty creates a second, 384 at once | 10,727 (10,070 to 11,523) | 12,318 (12,102 to 12,897) |
| From a template of 1 MB | 8,637 (7,988 to 8,668) | 7,631 (7,607 to 8,579) |
| Branch of 40 MB to first answer, p50 in ms | 6.9 (6.5 to 7.1) | 6.9 (6.5 to 7.9) |
| Import of 513 MB, in seconds | 10 (9 to 11) | 14 (14 to 14) |

## Cores and rest

```sh
taskset -c 0-7 bin/flotilla up --detach --sites 1    # or -c 0
$bench overload --databases 2000 --threads 16 --lifecycles 0 --seconds 1 --queries 1500000    # 600000 for one core
```

In one run at da2eb7d2, a cluster of one site peaked at 97,213 queries a second on 8 cores, and at 11,112 on one. The control nodes and the JVMs' compilers
shared those cores, which costs the single core more and so raises the ratio.

A site's node in an empty default cluster takes 3.8% of a core from 28 to 38 s after the start, and 2.6% after 150 s. That is the mean of three nodes in one
run, on the machine and build of the next section. The [journal](admission.md#rest-and-light-load) counts the wake-ups.

## Small nodes

These are from an otherwise idle virtual machine of 8 AMD EPYC cores, and from builds between be32737a and e5a8b6d7. Its timings vary widely, so every run is given.

```sh
bin/flotilla bench overload --databases 3000 --threads 4 --lifecycles 20 --seconds 15 --queries 700000
bin/flotilla bench neighbours --databases 2000 --threads 3 --rate 17800 --seconds 8 --viral-rate 2000
```

Each site's node had one core, their compilers and the control nodes shared a fourth, and the generator had the rest. The peak was 24,300 to 25,500 queries a second,
and `neighbours` ran at about 70% of it. The last two runs, and one of `overload`, had `-Xms1536m -XX:+AlwaysPreTouch`.

| Bystanders' reads: p99 in ms, or the share refused | First run | Second | Third | Fourth |
|---|---|---|---|---|
| Alone | 9.2 | 2.5% | 14 | 0.9% |
| Beside 12 long scans | 36 | 3.7% | 43 | 218 |
| Beside 300 held transactions | 2.0% | 70 | 118 | 119 |
| Beside a viral database | 206 | 25 | 28 | 194 |

The target of 10 ms and no error is missed. A compaction takes half of the one core for a few seconds, and at this load the node is then overloaded. Long scans take a quarter.

`npm run abuse`, in `e2e`, times 200 reads a second on a node of one core. No read failed.

| Beside clients that each send, again and again | The reads' p99 in ms, one run |
|---|---|
| None | 3.9 |
| 8, a statement that allocates 512 MiB | 11 |
| 4, a request of 15 MB | 79; f6cb6e1 had 410 |
| The same, with `-Xms1536m -XX:+AlwaysPreTouch` | 8.4 |
| 8, small rows without end | 4.9 |
| 8, rows of 100 KB without end | 5.5 |
| 4, an answer of 20 MB | 12 |
| 8, a `LIKE` that runs for minutes | 6.7 |

### A rolling restart

```sh
bin/flotilla bench rolling-restart --databases 3000 --threads 2 --rate 8000 --warm-up 25
```

Each host is stopped with SIGTERM and started again. Five nodes and the generator shared the 8 cores, in one run. No query failed.

| Waits in ms: p50; p99 | Reads | Writes |
|---|---|---|
| Before | 0.8; 13 | 3.3; 26 |
| While a node is away | 2.2; 149 | 6.3; 181 |
| For 15 s after it is back | 1.5; 215 | 5.5; 235 |

The target for the p99 is 50 ms.

### Every interface

`npm run wide`, in `e2e`, times Turso's clients, whose own time is included. A cell has the medians of five, in ms, for the smaller and the larger input. One run of each release;
two runs of f6cb6e1 differed by up to a factor of 2.3.

| | HTTP | f6cb6e1 | WebSocket | f6cb6e1 |
|---|---|---|---|---|
| A result of 20,000; 200,000 rows | 70; 804 | 130; 1,373 | 69; 637 | 125; 1,355 |
| The same through a protobuf cursor | 168; 1,636 | 335; 3,402 | 116; 1,167 | 283; 2,332 |
| The same through a JSON cursor | 224; 2,313 | 422; 4,110 | | |
| A value of 0.7; 7 MB, written and read | 44; 478 | 65; 349 | 35; 285 | 63; 483 |
| A batch of 2,000; 20,000 inserts | 47; 318 | 48; 417 | 42; 309 | 59; 509 |
| An interactive transaction of 30; 300 statements | 47; 411 | 44; 371 | 12; 86 | 35; 284 |
| 100; 1,000 writes at once | 82; 772 | 77; 903 | 23; 201 | 49; 398 |
| A migration of 100; 1,000 tables | 10; 110 | 14; 159 | 13; 110 | 26; 168 |
| The first query of a sleeping database of 4; 40 MB | 3.6; 3.9 | 4.9; 4.8 | | |
| A list of 4,000; 40,000 databases | 49; 286 | 52; 401 | | |

## New databases and cold nodes

These are from one run of e1ad4b87 on a slower, shared virtual machine. Five nodes and their generator had 4 cores, and 4,000 databases got `bench`'s traffic at 3,000
queries a second. `bench --rate 3000 --lifecycles 150 --own-schemas 1` offers such a load.

| Measure | Target | Measured | Result |
|---|---|---|---|
| CPU for a create with its migration, seed, first query and delete, at 150 a second, each with its own schema | 1 ms | 9.7 to 10.7 ms | [missed](whole-create.md) |
| Create to first answer there, p99 | 50 ms | 93 to 120 ms | missed |
| From killing and starting every node until no query fails | | 15 s | |
| Until the queries' p99 is under 50 ms | 0 s | 30 s | [missed](cold-start.md#a-restart-of-everything-under-load) |

A method is optimised after its 50,000th call, so a new node's queries cost more for about a minute, and its creates for longer.

## Failover

```sh
bin/flotilla bench failover --databases 2000 --rate 2000 --trials 10 --down 3
bin/flotilla bench failover --databases 10000 --rate 12000 --trials 5 --down 3
```

A site's node is killed or paused for 3 s, while the load enters at the other two. The five nodes and the generator shared six cores of an otherwise idle AMD EPYC
virtual machine. One run of each. No query failed, and every answer was right.

| Queries a second | Fault | Trials | A trial's longest wait: least; most | Until a shard acknowledges a write: p50; longest | Reads led elsewhere: p99 |
|---|---|---|---|---|---|
| 2,000 | Kill | 10 | 198; 273 ms | 248; 612 ms | 7 ms |
| 2,000 | Pause | 10 | 708; 821 ms | 735; 828 ms | 6 ms |
| 12,000 | Kill | 5 | 438; 944 ms | 417; 745 ms | 124 ms |
| 12,000 | Pause | 5 | 1,202; 1,654 ms | 1,004; 1,161 ms | 157 ms |

The fifth column includes the time until the next write is due, and at 2,000 a second a shard gets about 17.
The targets are 300 ms for a kill and 1 s for a pause. The waits meet them at the lower rate, and miss both at the higher.

## Restores in place, usage and dumps

```sh
bin/flotilla up --detach && cd e2e && npm run timings -- ../.flotilla
```

One run at eb21704c, with a default cluster and the client on one idle machine of 8 cores (AMD EPYC). Each figure is the median of nine calls, in ms.
Rows take 1 KB, and those that change are spread over the table.

| Database | 1 MB | 40 MB | 400 MB |
|---|---|---|---|
| Undo an update of 10 rows | 15 | 12 | 10 |
| Publish a branch in which 10 rows have changed | 15 | 11 | 12 |
| Undo an update of 1,000 rows | 26 | 102 | 119 |
| Undo a `DROP` of its only table | 27 | 1,033 | not run |
| `ALTER COLUMN` with `NOT NULL` and a new default | 12 | 35 | 749 |

A [restore](../docs/use/branches.md#restoring-in-place) writes each page that differs. So the aim of 100 ms is met at each size for a small change, and missed from about 1,000 pages.

| Databases in the account | 10 | 80,000 |
|---|---|---|
| The organization's usage in a period | 2.8 | 2.4 |
| One database's | 5.7 | 4.1 |
| A group's | 5.3 | 148 |
| The top 50 databases | 6.1 | 156 |
| A page of up to 10,000 databases | 5.5 | 308 |

All of that usage was minutes old, so no stored hour was read. On the same cluster, `flotilla db import` loaded a `sqlite3` dump of 1 MB in 2.7 s and one of
103 MB in 6.7 s, as medians of three. About 1.5 s of each is the command's start.
