# The scale of earlier releases

This stood in the manual until 0.4.0. [Scale](../docs/operate/scale.md) has the current figures, and the method.

The target is 500,000 queries and 6,000 creates a second, over 12 million databases in 40 sites, on at most 200 cores.
**Flotilla misses it.** Three sites carry their share of the queries, but not beside their share of the creates, and the waits are far above the target's.
A new fleet of [1,000 nodes](#a-thousand-nodes) was not ready when its run ended, so it took no load.
No run gave a wrong answer or lost a write. Each figure is from a single run: of commit a6b384f8 for 1,000 nodes, and of 83c2411 for all the rest.

| Target | Conditions | Measured | Verdict |
|---|---|---|---|
| The full load for 10 minutes, over 12 million databases | Three sites fail their share of it. The largest fleet under load had 40 sites, 204 cores and 1 million databases. | Not run | open |
| 99.99% answered | Three sites at the full load's rate for each core, without creates | 99.99% or more | met there |
| | The same, with creates | 89 to 95% | missed |
| A p99 of 5 ms for reads | 40 sites at 80,000 a second, where an empty request took 7 ms | 17 ms | missed |
| 10 ms for writes | The same | 27 ms | missed |
| 15 ms for a sleeping database | The same | 20 ms | missed |
| Usage lag, a p99 of 2 s | 40 sites, up to 480,000 queries a second | 1.1 s | met |
| 85% of linear, from 10 nodes | 40 nodes | 90% | met there |
| | 160 nodes | No step had 99% answered | missed |
| A new database in 50 ms, plus its round trips | A create's p99 at 3,000 a second, with trips of up to 200 ms to the centre and its wait for the sites | 610 ms | not shown |
| The central store, within 3,000 operations a second | Half of the target's creates and deletes, which was 12,300 rows a second | 243 | met there |
| No fault needs an operator | Four faults at 160,000 queries a second | None did | met there |
| 99% of queries answered within 60 s of a power cut | 160,000 queries a second | Under half | missed |
| 250,000 queries and 3,000 creates a second on 1,000 nodes of one core, through two faults | No sequencer was elected in the 157 s that the fleet was watched | No load offered | missed |
| No control, routing or ledger node of those above 70% of its CPU | Routing replicas' machines, while that fleet started | 53 of 80 above | missed |

Four things cause the misses under load:

| Cause | Measured |
|---|---|
| The hosts' CPU | On these machines a query costs about 200 µs at the limit, and a create with its first queries and its delete about 5 ms. |
| One database runs on one node's loop | With one ranking of popularity, the hottest gets 7% of the fleet's queries. Queries were refused once it had 8,500 a second, and the target gives it 33,000. |
| Pauses | The nodes' young collections took 17 to 54 ms on average, by machine. |
| New JVMs | The compiler takes a quarter or more of a core for each node, for minutes. |

The [journal](many-machines.md) has each bottleneck, and an [earlier build's runs](first-full-load.md) with 12 million databases and with 1,000 nodes.

## Sizing

How many nodes a load needs. The inputs come from the runs below, on fleets of 15 to 200 cores with up to 1 million databases, and **anything larger is extrapolated**.
Those machines were slow, so measure your own with `flotilla bench` before you buy them.

Use at least three sites in each region, and two control nodes of 2 cores beside PostgreSQL. Give each host one core, and run several on a larger machine:
a node of two cores has one loop too, and used about 1.2 of them. Work out each of the needs below, and take the largest.

### Cores

These are for edges that are also hosts, with small indexed queries of which 10% write, three replicas and TLS. Add a core in each site for its routing replica.

| Queries a second for each host | The p99 in fleets of 12 and 40 hosts | Hosts for 50,000 a second | For 500,000 |
|---|---|---|---|
| 1,250 | 8 to 92 ms | 40 | 400 |
| 2,500 | 35 to 119 ms | 20 | 200 |
| 3,500 to 4,000 | The limit: the slowest machines begin to refuse | 15 | 145 |

At 2,500, one fleet of the six was outside that range, with 594 ms.

Then add:

| For | Cores |
|---|---|
| Each 1,000 databases a second that are created, set up and deleted: on the hosts | 5 |
| The same, on every routing replica | 0.1 |
| The loss of a site | A site's worth in each region |
| Restarts that refuse nothing | More room than that: after a restart of every node at 1,000 queries a host, queries failed for two minutes |

So 500,000 queries and 6,000 creates a second in 40 sites need about 220 cores at the limit, and 280 at 2,500 a host. Above 1,000 creates a second, give the routing
replicas cores of their own.

**More hosts help one database's reads, and not its writes.** A hot database's reads are [spread](../docs/internals/reads.md#hot-databases) over the hosts of its leader's region.
Its writes and interactive transactions run on one node, which also has other databases to serve.

A query costs less on a busy node than on a quiet one, because packets and fsyncs are shared. So CPU use rises little with the load: watch the waits, and the share of 429s.

### Memory

Sleeping databases need no heap and no CPU. Those in use share `object_memory_bytes` on their leaders, and
what does not fit is woken again by its next query. If `flotilla_objects_woken_total` keeps rising, raise that setting or add hosts.
[Deployment](../docs/operate/deployment.md#memory) has a node's other bounds.

### Disk

| For | Allow | 12 million databases |
|---|---|---|
| Small databases, of three tables and 44 rows | 6 KiB for each of three replicas | 220 GB over all hosts |
| Larger ones | Three times their size and their history, which takes [at most a quarter of a disk](../docs/reference/limits.md#history) | |
| The map, on each routing replica and control node | 250 bytes a database | 3 GB each |

Compaction needs free space as well. With 1 million databases that had just taken 6 million writes, hosts held about 16 KiB a replica, with logs, history and the
larger databases, and a routing replica about 220 bytes a database. Each node also had a reserve of 128 MiB.

### What would limit 100 million databases

In the order in which they would hurt. All are extrapolated from an [earlier build's run](first-full-load.md) with 12 million.

| Limit | At 100 million |
|---|---|
| Every routing replica holds the whole map | 25 GB each. Look-ups by name would mostly read the disk, and an empty replica would copy for at least 25 minutes. |
| Refilling an emptied central store | Half an hour, in which creates and deletes are refused. |
| The scrub reads 200 rows a second | A pass takes six days. |
| One sequencer, on one thread | It limits the rate and not the number: 22,000 changes a second were measured. Each routing replica then needs most of a core. |

The central store's 3,000 operations a second are not among them, since a statement carries up to 100 rows.

## The machines

Except for the [1,000 nodes](#a-thousand-nodes), each site was one AMD EPYC virtual machine of 8 cores. Four nodes that were edges and hosts, and one routing replica, shared five of the cores,
and the site's generator had the other three. Each node had 4 GiB and a JVM sized for two cores, which touched its whole heap at the start
(`-XX:ActiveProcessorCount=2 -Xms1536m -XX:+AlwaysPreTouch`). Two control nodes and PostgreSQL 15 had four cores of another machine.
TLS was on between nodes and off to clients. There were up to 8 regions, with round trips of 25 to 310 ms between them and about 2 ms within.

The machines' network is a tunnel in user space. Under load it took up to 1.8 cores of each, wherever it found them. Some machines
were half as fast as others, and some lost a tenth of their time to other guests. So waits here are longer, and queries dearer, than
[on one machine](../docs/reference/performance.md).

In every p99, a failed query counts as 10 s, and *failed* means that more than 1% did.

## Three sites at the full load's rate

Four fleets ran side by side, each with three sites in one region and 36,000 active databases, at Zipf 0.99. Their JVMs had been under load for four minutes.
Each column lasted 30 s, and gives the range over the four.

| At 37,500 queries a second | Without creates | With 450 creates a second |
|---|---|---|
| Answered | 99.99 to 100% | 89 to 95% |
| p50, ms | 3.9 to 6.3 | 20 to 191 |
| p99 of a read, ms | 87 to 242 | failed |
| p99 of a write, ms | 95 to 248 | failed |
| p99 of a sleeping database, ms | 78 to 127 | 2,073 to failed |
| p99 of an empty request, ms | 16 to 24 | 1,049 to 9,110 |
| Nodes' cores, of 15 | 9.2 to 10.0 | 11.2 to 12.8 |

## One ranking over 40 sites

160 hosts, with 320,000 active databases of 1 million, at Zipf 0.99 and with no creates. Each column lasted 20 s, and waits are in ms.

| Queries a second | 40,000 | 80,000 | 120,000 | 160,000 | 240,000 |
|---|---|---|---|---|---|
| Of the hottest database | 2,800 | 5,700 | 8,500 | 11,400 | 17,000 |
| Answered | all | all | 99.1% | 99.7% | 97.1% |
| p50 | 1.5 | 1.4 | 1.6 | 2.1 | 4.0 |
| p99 of a read, less round trips | 13 | 17 | 709 | 163 | failed |
| p99 of a write, less round trips | 24 | 27 | 676 | 173 | failed |
| p99 of a sleeping database, less round trips | 29 | 20 | 30 | 42 | failed |
| p99 of a read, with them | 303 | 301 | 721 | 313 | failed |
| p99 of a write, with them | 307 | 305 | 700 | 319 | failed |
| p99 of a sleeping database, with them | 305 | 305 | 303 | 307 | failed |
| p99 of an empty request to the own site | 7 | 7 | 12 | 15 | 946 |
| p99 of an empty request to another | 9 | 12 | 18 | 21 | 27 |

The hottest database's rate is computed from the ranking. The top of the ranking moved to another database every 5 s, and nearly all of each step's refusals came from one to four sites.
All 12,630,040 answers were right, and usage was exact.

## The scaling curve

Each host had 2,000 active databases, at Zipf 0.5 so that no one database sets the limit. There were no creates. After 70 s at 1,250 queries a second for each host,
the rate rose every 15 s, up to 4,000.

![The p99 against the rate for each node, for three sizes of fleet](scale-curve.svg)

| Hosts | Sites | Regions | Fleets | The highest step with 99% answered | Mean for each host | Of linear | Answered at the last step |
|---|---|---|---|---|---|---|---|
| 12 | 3 | 1 | 4 | 42,000 to 48,000 | 3,875 | | 98.6 to 100% |
| 40 | 10 | 2 | 2 | 120,000 to 160,000 | 3,500 | 90% | 95.6 to 99.8% |
| 160 | 40 | 8 | 1 | None | | | 95.1% |

Four of the six smaller fleets passed the last step, so their limits are higher than this, and the share of linear is uncertain.
The largest answered 98.7% of 320,000 a second, 97.1% of 480,000, and 608,000 a second at its last step.
Three of its sites had nearly all of the failures up to 400,000 a second, from the first step on. At that rate, 36 of the 40 answered 99%.
The same three answered everything a few minutes later, at 80,000.

## Faults

The same 40 sites, at 160,000 queries a second and Zipf 0.5. There were 3,000 creates and deletes a second from second 20 to 60, and then 200.

![Queries answered a second, and their p99, through the faults](scale-faults.svg)

| Seconds | Event | Queries answered | p99 ms | Time for queries to recover |
|---|---|---|---|---|
| 20 to 60 | None, beside 3,000 creates a second | 99.96% | 311 | |
| 68 to 188 | The centre is cut off | all | 35 | None |
| 195 to 220 | One site's routing replica is emptied | all | 45 | None |
| 220 to 270 | One site's nodes are killed, and their disks lost | 99.86% | 73 | 4 s |
| 270 to 390 | Every node and PostgreSQL are killed, and started as after a reboot, with the default heap | 47% | failed | **Not within the run** |

The queries that failed beside the creates got 429. Without the centre creates got 503, and they were back within 3 s of its return.
Of the queries from 50 to 60 s after the restart, 34% were answered; from 90 to 100 s, 92%; and from 110 to 120 s, 98.5%.

After the restart, 200 new JVMs used up to 189 of their 200 cores, against about 90 before. Two thirds of the queries that failed were time-outs, and a quarter refusals.
The shards of the lost site came back with no operator.

All 52,187,580 answers were right, and the audit found no write missing. Usage counted 6,038,755 writes, where 6,017,723 had been seen made and 166,328 more were in doubt.

The kill keeps what was not synced, so it is no test of fsync. The edges' caches were emptied only by that restart. `flotilla check` made no record of this run: the centre was cut off
while it was still making its databases.

## A thousand nodes

**A new fleet of 1,000 nodes, all started at once, had no sequencer after 157 s,** when the run had to end. So it founded no shard, and the load, the
central outage and the site's loss were not tried. Whether it would have become ready later is not known: the routing replicas that a control node could not reach had fallen from 59 to 4.

There were 918 edges that were also hosts, 80 routing replicas and two control nodes, in 40 sites and 8 regions, with the round trips and TLS [above](#the-machines).
Each had a virtual machine of one core and 4 GiB, but for 41 hosts that had one core of a generator's machine. PostgreSQL had two cores of its own.
The nodes had the AOT cache and `-Xms1536m -XX:+AlwaysPreTouch`. CPU is from `/proc`, as a mean from second 85 to 155.

| Percent of a core | Nodes | The node, median | The node, highest | Its machine's core, median | Its machine's core, highest |
|---|---|---|---|---|---|
| Routing replica | 80 | 15 | 43 | 75 | 100 |
| Control node | 2 | 9 | 10 | 23 | 23 |
| Edge and host | 918 | 4 | 16 | 10 | 38 |

![The CPU of each routing replica, and of its machine](scale-thousand.svg)

A machine's figure includes its network's tunnel, and the time that other guests took, which was 11% on the median replica.

While no routing replica has the map, each host asks about 20 of them every second. A replica then had about 1,050 open files, most of them connections, and the loops of
72 stood still for over a second, one for 67 s. A new replica counts only once nearly all of the others have answered the same poll within 1 s, so a few slow ones hold up all.
That cause is read from the logs and the code, and no fix has confirmed it. Starting the routing replicas and control nodes before the hosts should avoid it, but was not tried.
On one machine, a new fleet of 82 nodes with the same 80 routing replicas is ready in 126 s on twelve busy cores (`flotilla up --sites 40 --nodes-per-site 2 --node-tls`).
The [journal](many-machines.md#a-thousand-machines) has the evidence.
