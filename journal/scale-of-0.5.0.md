# The scale of release 0.5.0

This stood in the manual until 0.6.0. [Scale](../docs/operate/scale.md) has the current figures, the distances and the method.

The target is 250,000 queries and 3,000 creates a second, over 6 million databases in 40 sites, on at most 200 cores.
**Flotilla carries that load on under 120 cores, but it refuses too many queries, and its slowest waits are far over the target's.**
No answer was wrong, and no write was lost. Each figure is from a single run on [shared virtual machines](#the-machines).

| Target | Measured | Verdict |
|---|---|---|
| The full load for 10 minutes, on 200 cores | The nodes used 82 cores, and 116 beside the creates | met |
| 99.99% answered | 99.6% | missed |
| Exact usage, with a lag's p99 of 2 s | Exact, and 0.91 s | met |
| The central store within 3,000 operations a second | 276 | met |
| A read's p99 of 10 ms, beyond its round trips and an empty request's wait | 401 ms, where an empty request had 41 | missed |
| 20 ms for a write | 561 ms | missed |
| 100 ms for a new database | 1,090 ms, where an empty request had 94 | missed |
| No fault needs an operator | None of the four did | met |
| The checker passes through them | Its judges of safety and usage did. Six calls were [refused or late](#faults). | missed |
| 99% answered within 30 s of a restart of every node | 94% then, and about 99% from 45 s on | missed |
| Twice the load on the same cores | 91% answered | missed |
| [1,000 nodes of one core](#a-thousand-nodes) are ready in 3 minutes | 68 s | met |
| They answer 99.99% at the same rates | 99.1% | missed |
| None of their control, routing or ledger nodes uses over 70% of its core | The sequencer used 67 to 70%, and 73% in its busiest minute | narrowly missed |

Three things cause the misses:

| Cause | Measured |
|---|---|
| A hot database's users are at one site, and its writes run on one loop | The hottest gets 17,500 queries a second, of which 1,750 write. Its site then has four times the usual load. Sites with a hot database had 15% of the queries, and 78% of the failures. |
| The machines are slow and shared | Each lost 0.5 of its 8 cores to other guests on average, and up to 4.9 at times. Machines that had lost two had 5% of the queries, and 28% of the reads over 100 ms. A host on such a machine keeps its databases unless it stalls outright. |
| New JVMs are slow | After a restart, the median wait was 143 ms at 20 s, and 19 ms after a minute. |

An earlier build ran on machines that were about 30% quicker. It answered 99.995%, and its p99s were 56, 62 and 297 ms. The two builds have not run on the same machines, so the code may explain some of that gap.
The [journal](thousand-nodes.md#the-last-run-of-forty-sites) compares the two runs.

## The full load

The fleet's 162 nodes were ready in 25 s. It made 6 million databases through the API in 9 minutes, with their schemas and rows, and 80,000 of them in one account.
The load had 400,000 active databases in one ranking, at Zipf 0.99, whose top moved to another database every 5 s.
It followed the faults below, after a minute of warm-up, so every database began asleep. Waits are in ms.

| At 250,000 queries a second | First 210 s | 180 s with 3,000 lifecycles a second | Last 210 s | All 10 minutes |
|---|---|---|---|---|
| Failed | 0.26% | 0.88% | 0.12% | 0.40% |
| p50 | 8.0 | 12 | 7.1 | 8.8 |
| p99 of a read: less round trips; with them | 246; 338 | 2,540; 2,556 | 125; 322 | 401; 463 |
| Of a write | 350; 389 | failed | 152; 324 | 561; 602 |
| From a create to its first answer | | 1,090; 1,450 | | |
| Of an empty request | 27 | 94 | 23 | 41 |
| Of the generators' own lateness | 26 | 194 | 11 | 33 |
| Nodes' cores, without PostgreSQL | 82 | 116 | 83 | 93 |

Nearly every failure was a 429. Fewer than 100 of the 540,000 lifecycles met one.
With the higher rates that followed, all 184,771,334 answers were right, and usage counted the 20,122,612 confirmed writes and the one that was in doubt.

## Faults

The fleet took 250,000 queries and 3,000 lifecycles a second.

![Queries offered and answered a second, through the faults](scale-faults-0.5.0.svg)

| Seconds | Event | Queries answered |
|---|---|---|
| 20 to 60 | None, but the load has just begun | 99.5% |
| 60 to 180 | The centre is cut off, and creates get 503. All edges' caches are emptied at 120. | 99.9% |
| 200 to 240 | One site's nodes are killed, and their disks lost | 99.1% |
| 240 to 280 | A region is cut off too. Its creates fail, and so do queries across its border. | 96.1% |
| 282 to 310 | The region is back | 99.8% |
| 310 to 330 | Every other node and PostgreSQL are killed and started | 54% |
| 355 to 420 | The lost site starts with empty disks at 365. It had caught up six minutes later. | 98.9% |

All 99,090,066 answers were right, no write was missing, and usage was exact. The kill keeps what was not synced, so it is no test of fsync.

`flotilla check` recorded 145,066 operations, and objected to six. Four look-ups and one create got 503 after 5 to 7 s, on two machines that had lost nearly half of their CPU just then.
One export took 3.9 s to cross the world, where a read is allowed 3.

## Beyond the load

The rates rose every 20 s, straight after the ten minutes.

| Queries; lifecycles a second | Answered | p50 ms | Nodes' cores |
|---|---|---|---|
| 325,000; 3,900 | 97.6% | 15 | 122 |
| 400,000; 4,800 | 94.2% | 22 | 138 |
| 500,000; 6,000 | 90.8% | 42 | 147 |

Single hosts refused queries while the fleet had 50 cores to spare. The creates kept up, with the sequencer's loop about full. At the last two steps some generators were seconds late too.

## A thousand nodes

Each of the 40 sites had 23 nodes that were edges and hosts, and two routing replicas. **Each node had one core of its own, but up to seven shared a machine,** its disk and its network tunnel.
A site had four machines, and traffic within one of them was on loopback. Each of the two control nodes had one core too, and PostgreSQL had two.

All were started at once. The sites were ready in 21 s, and the control nodes in 68 s. They made a million databases in 100 s.
After 80 s at half the rates, they took 250,000 queries and 3,000 lifecycles a second for five minutes. All 88,009,126 answers were right, and usage was exact, with a lag's p99 of 0.9 s.

| | First 2 minutes | A minute without the centre | The next minute | 10 s from a site's loss | The last 50 s |
|---|---|---|---|---|---|
| Queries answered | 98.8% | 99.3% | 99.5% | 98.1% | 99.4% |
| p50; p99 in ms | 9.0; failed | 8.8; 2,523 | 8.6; 1,491 | 7.7; failed | 8.6; 1,229 |
| Nodes' cores | 276 | 188 | 237 | 251 | 244 |

| Percent of its core | The sequencer | The busiest routing replica | The busiest leader of a ledger shard |
|---|---|---|---|
| In any minute | 73 | 65 | 49 |
| In any 10 s, which one compaction can fill | 100 | 99 | 59 |

**One core is too little for the hottest database's leader.** About half of the databases that reached the top of the ranking overloaded theirs, and that caused nearly all refusals and long waits.
Small nodes also share few packets, so this fleet used over twice the CPU of the one above.

## The scaling curve

These fleets ran an earlier build of this release, commit 99a16a67, on the quicker machines. They had 10,000 active databases a site, and 12 lifecycles for each 1,000 queries. Their rates rose every 20 s.

| Sites; regions | Cores used, at 6,250 queries a second a site | p99 ms then | Answered at 12,500 a site | At 20,000 |
|---|---|---|---|---|
| 3; 1 | 7.1 | 20 | all | all |
| 5; 1 | 12 | 15 | all | 99.0% |
| 10; 2 | 26 | 131 | all | 96% |
| 20; 4 | 52 | 59 | 99.9% | 93% |
| 40; 8 | 96 | 78 | 94% | |

A query costs about the same at every size. But the hottest database grows with the fleet, and its site does not, so a larger fleet begins to refuse at a lower load for each site.

## The machines

The 162 nodes ran commit 4acc4764. From their restart on they also had 536051a3, which makes a full leader refuse reads and writes alike. The thousand nodes ran b1978a99's changes on 11a132df.

In the run of 162 nodes, each site was one AMD EPYC virtual machine of 8 cores. Three nodes that were edges and hosts, and one routing replica, shared five of the cores, or four in every tenth site.
The site's generator had the rest. Two control nodes and PostgreSQL 15 had four cores of another machine, which makes 200. TLS was on between nodes and off to clients.

Each host had `FLOTILLA_MEMORY_MIB=6144`, `-XX:ActiveProcessorCount=2` and so no client loops. In the sites of five cores, each loop had a core of its own.
The nodes began with their whole heaps (`-Xms`), and at the first start they touched them too (`-XX:+AlwaysPreTouch`).
