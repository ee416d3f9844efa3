# The first run at full load

These figures are from before the data path was rebuilt, and from easier traffic: popularity was ranked within each site, a database was
entered at one site only, and there were three schemas. They are the only runs so far with 12 million databases, or with 1,000 nodes.
[Loading a fleet of many machines](many-machines.md) has their bottlenecks, and [Scale](../docs/operate/scale.md) the current figures.

## The machines

Each site was one AMD EPYC virtual machine of 8 cores, in 8 regions with round trips of 25 to 320 ms between them and 2 ms within. Each node was a process
held to its own cores, and TLS was on between nodes and off to clients. A site's generator had the machine's other cores. The centre had a machine
of its own, with PostgreSQL 15.

The machines' network is a tunnel in user space. At full load it took about 1.4 cores of each, wherever it found them, so nodes
often waited for their own cores. Some machines were clearly slower than others. Every figure is from a single run. In the plots, as in every p99, a failed query counts as 10 s.

## The full load

37 sites had two nodes of 2 cores that were edges and hosts, and a routing replica of 1 core. Three had one such host. With two control nodes
and PostgreSQL, of 2 cores each, that is 200 cores. Of the databases, 12,700 held 1 MB, 231 held 40 MB, and 169,000 belonged to one account.
800,000 were active. Commit ad14cda.

| Seconds | Queries offered | Creates | Answered | p50 ms | p99 ms: read; write; create | Usage lag, p99 ms | Store: operations; rows | Nodes' cores |
|---|---|---|---|---|---|---|---|---|
| 30 to 60 | 300,000 | none | 99.999% | 7.5 | 151; 200 | 975 | 3; 198 | 121 |
| 60 to 210 | 500,000 | none | 98.9% | 14 | refused | 1,020 | 3; 201 | 126 |
| 210 to 390 | 500,000 | 6,000 | 86.3% | 72 | refused; refused; 1,458 | 1,212 | 321; 23,910 | 150 |
| 390 to 510 | 500,000 | 200 | 98.5% | 18 | refused; refused; 758 | 1,024 | 171; 1,496 | 129 |
| 670 to 760 | 350,000 | 6,000 | 98.0% | 28 | refused; refused; 864 | 1,081 | 465; 36,330 | 149 |
| 765 to 780 | 350,000 | 200 | 99.95% | 6.7 | 132; 177; 618 | 938 | 144; 1,450 | 129 |

Every query in these rows that was not answered got 429, and *refused* means that more than 1% did. A create's wait includes its trips to the centre.
At 6,000 creates a second the sequencer used one core, and a routing replica 0.5 to 0.7.

All 433,673,759 answers of the run were right. Usage counted 46,714,552 writes, where 46,714,516 had been seen made and 42,458 more were in doubt.

Nodes of 1 core did no better. With 194 of them, a routing replica on one host of each site, and 1.9 million databases, 97.1% of 500,000 queries were answered, and 88% beside
5,100 creates a second. After a kill of everything at that load, 85% were answered at 60 s and 96% at 110 s (commit 4e8214a).

### Four faults

They followed in the same run. The last three had 350,000 queries a second, since the fleet has no room at 500,000.

| Fault | Queries that failed | p99 ms | Time to recover |
|---|---|---|---|
| The central region is cut off for 2 minutes, at 500,000 | 0.9%, all with 429, against 1.5% before | 541 | Queries needed none. Creates were back within 4 s. |
| Every edge is restarted, 8 at a time and 10 s apart, and one site's routing replica is emptied | 18%: three quarters with 429, and the rest at a stopped edge | failed | 97% were answered 30 s after the last restart, and 99% within 1 s after 95 s |
| A site is destroyed | 1.1% over 40 s: 429, or at a dead edge | failed | 25 s |
| 50 s later every node and PostgreSQL are killed, and started as after a reboot | 33% over 2 minutes | failed | **None without an operator** |

- Caches can be emptied only by a restart, and each edge was also a host. A new JVM is slow for about a minute, hence the refusals.
- The 26 shards that had a member in the destroyed site waited for it, and the status named them. That commit did not yet take the vote from a silent member.
  Their queries waited 5 s for a 503, which held up some generators too. After `flotilla shard override`, the audit found no write missing.
- With no site lost, the same kill at 300,000 queries a second took **63 s** to recover, and 99% were answered after 24 s, some slowly. That was an earlier build, with one front on each node.
- The emptied replica was still copying the catalog when the kill came 210 s later, and then began again. Its site's edges asked other sites.

`flotilla check` recorded 239,180 operations from before the first fault. Every judge of safety and of usage passed. **Three judges of timing failed.**
Outside the sites' faults 440 calls were not served, nearly all with `SQLITE_BUSY` on one database, whose interactive transactions held its lock across round trips of up to 320 ms.
Four creates and deletes took 3.1 to 3.9 s, with the checker's own round trip.

A kill keeps what was not synced. So the power was also really cut, to all 41 machines of the 160-node fleet below, at 250,000 queries a second.
That ended the generators too. The checker's transactions were answered again after 10 s, and 95% within 1.5 s after 30 s.
No judge of safety objected to its 98,490 operations, though it was stopped before it had read every database back. The judges of timing did:
to `SQLITE_BUSY` as above, and to calls that were under way at the cut, since they had not been told that those edges had stopped.

## The scaling curve

Nodes of 1 core, four to a site, all edges and hosts, and one in each site also a routing replica. Each node had 2,000 active databases.
The rate rose by 250 a node every 15 s, up to 3,500. Commit ad14cda.

| Nodes | Sites; regions | The highest step with 99% answered, in each fleet | For each node | Of linear |
|---|---|---|---|---|
| 10 | 3; 1 | 34,900; 32,500; 34,900 | 3,410 | |
| 40 | 10; 2 | 129,400; 110,100 | 2,990 | 88% |
| 160 | 40; 8 | 476,000 | 2,975 | 87% |

Two of the smallest fleets passed the last step, so those shares may be a little high. Nodes call each other directly. Sending to peers took about 5% of a node's CPU, so gateways
for queries were not built.

## A thousand nodes

Each of the 40 machines ran 25 nodes: two routing replicas with a core each, and 23 hosts and edges that **shared the other six cores** with the generator and the tunnel.
Those had only the quick compiler, and 128 MiB for open databases. Each control node had one core. So this shows that the protocols work at this size, and
not how fast such a fleet is. Commit 4e8214a, with 200,000 active databases.

The fleet founded its 3,688 shards within 80 s. A node then kept about 1,300 connections.

| CPU, of a core: mean; highest | Idle | At 100,000 queries and about 2,400 creates a second |
|---|---|---|
| Host and edge | 4.2%; 8.1% | 18%; 27% |
| Leader of a ledger shard | 8.2%; 12% | 25%; 29% |
| Routing replica | 4.9%; 11% | 37%; 47% |
| Sequencer | not measured | 94% |

| Queries offered | Creates offered; made | Answered | p50; p99 ms |
|---|---|---|---|
| 60,000 | 1,000; 1,004 | all | 120; 1,016 |
| 100,000 | 3,000; 2,374 | 92.6% | 877; failed |
| The same, with the centre paused for a minute | none made | 97.3% | 161; failed |
| The same, after a site was killed | 3,000; 2,762 | 91.0% | 606; failed |

At 100,000 the shared cores were full, and usage lagged by up to 47 s. With the centre paused, the reads that failed had never been sent, probably because
generators had reached their limit of 20,000 open files. All 24,269,481 answers were right, and usage was exact.

`flotilla status` listed 1,001 nodes as up, once the edge had connected to them. Its first call has to dial them all. Against 1,000 TLS
endpoints on one machine, each 150 ms away, that took 10 s on half a core, and later calls 0.2 s (commit ac46d84, three runs).
