# Where the time goes on forty sites

## The questions, written before any machine was borrowed

No fleet has carried the target, and the [last run of forty sites](thousand-nodes.md#the-last-run-of-forty-sites) was before client loops forwarded queries and ran writes.
One machine holds [one region](busiest-region.md) at this load, with loopback for its network and a thirteenth of the catalog's changes. So it cannot answer these:

1. With one host a site, where does the time of a start, a fill, a query and a recovery go at 250,000 queries and 3,000 lifecycles a second, and how far is each from the hardware's limit?
2. Each client loop now has [its own links](query-links.md), to as many as 39 sites. What do their connections and packets cost?
3. What breaks first on the way to 500,000 and 6,000, and beyond?
4. After this release's changes, what are the waits for ten minutes, beside those of 9219f978 on the same machines? Does the fleet get through the four faults?

The smallest fleet that answers them has a machine for each site and one for the centre. Three sites rehearse the scripts first.

## The first table

This is commit e1f6b6b3 with 6 million databases, on the [machines and with the traffic](../docs/operate/scale.md#the-machines) of the manual. A site had one host and one routing replica, which shared five cores, or four at every eighth site.
With the centre's four, that is 199. Each figure is from a single run. Waits are in ms, less the least round trip to a database's site, and a request that fails counts as 10 s.

In all of these runs, all 483,715,094 answers were right, no confirmed write was missing, and usage was exact.

| | Start | Fill | The brief's load, for 180 s | The target's rates, for 70 s | Every node killed, at the brief's load |
|---|---|---|---|---|---|
| What ends it | Every node is ready | 150,000 databases a site | | | A site answers 99% for 5 s |
| **It took** | **8.9 s** | **387 s** | **92 cores** | **125 cores** | **29 s** |
| **The limit** | 3 s | 40 s | 15 cores | 30 cores | 4 s |
| Half of the sites; 90%; the last | 7.4; 7.9; 8.2 s | 356; 378; 387 s | A read's p99: 73; 228; 1,303 | 276; 6259; failed | 20; 25; 29 s |
| Queries answered | | | All | 99.48% | |
| A read: typical; slowest 1%; the limit | | | 8.2; 237; 2.1 | 20; 5,734; 2.1 | |
| A write | | | 13; 375; 2.9 | 43; failed; 2.9 | |
| A new database, less its round trips | | | 81; 717; 10 | 187; 3,260; 10 | |
| An empty request | | | 1.9; 98 | 7.4; 440 | |
| The generator's own lateness | | | 0.2; 73 | 0.3; 4,948 | |
| **A site's 8 cores, up to the 90%:** | | | | | |
| Its nodes computed | 1.4 | 2.1 | 2.3 | 3.1 | 3.3 |
| Of that, the host sent, received and encrypted | | 0.09 | 0.37 | 0.42 | |
| The machines' network tunnel | 0.1 | 0.3 | 0.6 | 0.6 | 0.4 |
| The generator | | 0.2 | 0.8 | 1.2 | 0.9 |
| Taken by other guests | 0.6 | 1.1 | 1.3 | 0.9 | 1.1 |
| Idle | 5.5 | 4.1 | 2.7 | 1.8 | 2.0 |
| Its client loops ran; waited for a core | | 0.3; 0.3 | 1.1; 0.9 | 1.5; 1.5 | 0.9; 1.0 |
| Its disk was busy | 3% | 20% | 22% | 18% | 10% |
| **Machines waited for** | Their JVMs, then elections and polls across regions | The sequencer, whose loop was full | Wake-ups, and a follower's round trip | The same, and cores at hot sites | The compilers, which took 0.7 cores and wanted 1 more |
| **The last were last** | Farthest from the centre | Far from the centre, and they lost 2 cores to other guests | They lost 3 to 4.7 cores to other guests | They had the hottest database, or [a backlog](#a-host-that-had-been-late-never-recovered) from it | They had hot databases, or lost cores |

Each thread's running and waiting come from the kernel's scheduler statistics, read every second on every machine. The kinds of work come from profiles of all hosts, taken after each measured span.

| The limit of | How it was counted |
|---|---|
| A start | The quickest host listened after 1.8 s. A handshake takes three round trips, and the longest is 310 ms. |
| The fill | Making a database's schema and rows takes 1.3 ms of SQL, and the sites have 195 cores. |
| A load's cores | At the hottest site, whose batches are largest, a query took 24 µs of SQL, 15 in the kernel and 5 of HTTP and JSON. A lifecycle adds its 1.3 ms of SQL. |
| A read; a write | One round trip of 2 ms to a follower, and that CPU. A write adds a sync, which took 0.8 ms. |
| A new database | Its birth and two writes, each with such a round trip and sync, and its SQL |
| A restart | A start, and 1 s for elections |

**A typical read is little more than one loaded round trip.** Of its 8.2 ms, an empty request takes 1.9 and an idle round trip 2. Under load a round trip through the tunnel took 3.4 more. That leaves 0.9 for the SQL and for the pause between calls for acks.

**The slowest 1% is set by the machines.** Three of them had 7% of the queries and 41% of the reads over 30 ms. Their generators were starved too, so no hand-over could have helped their own users.
Nearly every site sends some queries to those three, so even a sound site's p99 was 45 to 70.

**Query links were no trouble.** A host had 157, one from each client loop to each other site, and no packet was dropped. But it sent 12,000 packets a second at either load, of which the tunnel makes 50 µs each.
At the brief's load it answered 2,200 calls for acks a second, which is one for 2.5 reads.

### Beyond the target

| Queries; lifecycles a second, for 25 s | Answered | A read's p50 | Databases created a second | Nodes' cores |
|---|---|---|---|---|
| 375,000; 4,500 | 99.999% | 12 | 4,475 | 110 |
| 650,000; 7,800 | 97.9% | 57 | 7,561 | 142 |
| 800,000; 9,600 | 96.3% | 375 | 8,048 | 149 |

The hottest database's site breaks first. At the target it gets 40,000 queries a second, and its machine is full: the host had 3.1 cores, and the generator ran seconds late on its three.
Above that, most of a wait is the generator's lateness, so those rows flatter the fleet. Creates stop rising at about 8,000 a second.

## What was tried on the running fleet

A script changed the threads' placement on every machine each 5 s. These are about 900 seconds of ordinary sites for each row at the brief's load, and 600 at the target's, on machines that lost under two cores.

| Threads | The brief's: a read's p50; p90; p99 | Client loops' wait for a core | The target's | That wait |
|---|---|---|---|---|
| As they are | 6.6; 23; 86 | 0.96 | 17; 77; 473 | 1.61 |
| The generator's on a core each | 6.4; 22; 98 | 0.90 | 16; 77; 717 | 1.59 |
| That, and each of the host's loops on a core | 5.9; 20; 73 | 0.62 | 12; 61; 553 | 1.01 |
| Or compilers, compaction and checkpoints only on idle cores | 5.9; 20; 86 | 0.69 | 13; 65; 457 | 1.24 |

Both of the last two shorten the median, and neither moves the p99. The last would starve compaction on a full host. At the hottest site, giving the generator's threads a core each halved their wait, so later runs do that.

**Two client loops in place of four** sent 9,500 packets a second and not 12,500, and an ordinary read's median was 6.4 and not 7.6. Half of the sites were back from a restart in 15 s and not 20. But they refused 8.6% at the target's rates.
Each was one run, 80 s after a restart. Filling few loops first might have both gains, and was not built.

A first restart is left out of the table, because our script did not start PostgreSQL again. With no creates, its sites were back in 17, 20 and 26 s.

## A host that had been late never recovered

At the target's rates, a database that had been the hottest kept 1,500 writes waiting for a minute after it had cooled to a tenth. Its host's logs held 400,000 entries, and gained 4,000 a second.

1. A follower got no more than its share of 0.5 ms in a turn while any leader had an entry to apply. That rule was meant for restarts, but on a late loop it holds in every turn.
2. The followers' entries then filled the 32 MiB that a node's logs share, so all of them spilled to the store's tables.
3. A slice read 16 KiB from there, which took longer than the slice. It applied one entry, and the next slice read the rest again. On one host that was 73% of the time spent applying.

Leaders now go first, and followers get the time that is left. A spilled piece is applied whole. In `BacklogTest`, the follower had been 17,854 entries behind after 5 s, and 1,000 entries had taken 1,004 reads.

The same fleet was then restarted with that change, and took the same load with the same hot sites. **The backlog went, but the run as a whole was worse.**

| At the target's rates | Before | With the change, 27 minutes later |
|---|---|---|
| The longest log of any host, in entries | 256,000 | 77,000 |
| One host refused writes after its database's 5 s at the top, for | Over 50 s | 17 s |
| Queries that failed | 0.5% | 2.8% |
| Cores of a site's routing replica; of its host's compactions | 0.50; 0.18 | 0.66; 0.33 |

Three sites had three quarters of those failures. Two of them lost 2 to 3 cores to other guests just as they turned hot, and two have only four cores. The JVMs were also 6 minutes old, and not 13.
So this does not show that the change is harmless to a full host, which now does work that it used to put off.

**A fleet gets dearer as it deletes.** After 4 million lifecycles, a routing replica's store had grown from 1.15 to 2 GB. At the brief's load it then used 0.54 cores, where it had used 0.35.

**Choosing quiet machines would not help.** What a machine lost to other guests in the first 200 s said nothing of its later losses: the correlations were between -0.15 and 0.13 after the next span.

## The second table

This is commit f8d2426b with 12 million databases, in the same layout on other machines. It has the change above, loops that take a core each when busy, a cheaper catalog and others' work on writes and overload.
The generator's threads had a core each too. So the gains cannot be shared out. All 569,781,908 answers were right, no confirmed write was missing, and usage was exact.

| | Start | Fill | The brief's rates, for 600 s | The target, for 600 s | Every node killed, at the brief's rates |
|---|---|---|---|---|---|
| **It took** | **8.9 s** | **453 s,** for twice the databases | **85 cores** | **119 cores** | **43 s** |
| **The limit,** counted as above | 3 s | 80 s | 15 cores | 30 cores | 4 s |
| Half of the sites; 90%; the last | 7.4; 7.9; 8.3 s | 361; 413; 453 s | A read's p99: 81; 277; 2,736 | 127; 1,696; failed | 15; 17; 43 s |
| Queries answered | | | 99.999% | 99.86% | |
| A read: typical; slowest 1%; the limit | | | 5.9; 212; 2.1 | 6.9; 848; 2.1 | |
| A write | | | 9.2; 342; 2.9 | 13; 2,212; 2.9 | |
| A new database, less its round trips | | | 59; 750; 10 | 86; 848; 10 | |
| An empty request | | | 1.3; 81 | 2.2; 77 | |
| The generator's own lateness | | | 0.1; 43 | 0.1; 358 | |
| **A site's 8 cores, up to the 90%:** | | | | | |
| Its nodes computed | 1.1 | 2.6 | 2.1 | 3.0 | 3.2, over 25 s |
| Of that, the host sent, received and encrypted | | | | 0.38 | |
| The machines' network tunnel | 0.0 | 0.4 | 0.6 | 0.7 | 0.5 |
| The generator | | 0.2 | 0.7 | 1.1 | 0.8 |
| Taken by other guests | 0.3 | 0.8 | 1.2 | 0.7 | 0.7 |
| Idle | 6.0 | 3.6 | 3.0 | 2.2 | 2.5 |
| Its client loops ran; waited for a core | | 0.3; 0.5 | 1.1; 0.7 | 1.5; 0.8 | 0.9; 1.0 |
| Its disk was busy | 1% | 22% | 23% | 20% | 9% |
| **Machines waited for** | As before | Probably round trips, with 400 in flight at each site. The sequencer's loop was 69% busy. | As before | As before | The compilers |
| **The last were last** | As before | 200 ms from the centre, and it lost 2.5 cores | They lost cores to other guests | They had the hottest database, and four cores or a starved machine | It lost 3.2 cores |

A profiler ran on every node for 15 s of the target's ten minutes, in which 0.7% failed. The restart came while one site was lost.
The backlog did not return: at the end of the target's ten minutes, the longest log had 2,673 entries.

**Release 0.5.0 ran on these machines just before,** with three hosts a site and 6 million databases. At the brief's rates it answered 99.83% on 100 cores, and a read took 9.2 and 326 ms.
At the target's rates it answered 93.3% for 55 s, with a read's median at 29. We started its load while two sites were still filling, so their accounts' usage could not be judged, and one of them ended 28,000 databases short.

**The checker's verdict depends on how the cut-off region is listed.** It ran outside that region, and its calls to those five edges got no answer for 40 s. With the edges listed as running, it reports 58 hung or late calls.
All calls that took over 31 s were to those edges, and began from half a second before the cut to 12 s after it. With the edges listed as stopped, it passes. Its judges of safety pass either way. Nobody ran a checker inside the region.

**Some edges were slow to say that they were ready.** After the restart, half of the hosts were ready in 17 s, but three took 53, 73 and 116 s, and one was still not ready when the run ended. We suspect the rule that a starved host's `/ready` fails, and did not check.
The generator asks `/health`, so it used them meanwhile. A real load balancer would have sent their users elsewhere.

## What stands in the way

| Obstacle | The measurement | What to try |
|---|---|---|
| Machines that lose cores to other guests set the p99. | At the brief's rates, sites that were losing over two cores had 20% of the reads and 78% of those over 30 ms. An empty request's p99 was 245 there, and 9 at the quietest. | Run on cores that nobody shares. The generators here starve with their sites, so these machines cannot show the aim of 10 ms. |
| The hottest database's site is full at the target. | It had 78% of the failures. Its host ran on 3.3 cores, and the routing replica, the tunnel and other guests used most of the rest of its five. One site of four cores had 30% of all failures. | Let a site's users spill over to its neighbours' edges, or make a query cheaper. |
| The generator is nearly full there too. | Its threads ran or waited for 84% of the time, and its lateness had a p99 of 1,630 ms at that site. | A cheaper client. Each thread also draws the whole fleet's arrivals. |
| An ordinary site spends four to six times the limit. | Its client loops wake 7,600 times a second for 5,300 queries, and it sends 12,600 packets. | Fill few client loops first. Two sent a quarter fewer packets than four. |
| Cold code after a restart | In its first 25 s, the compilers ran on 0.7 cores of each site and waited for 0.85 more. | |

## What stands in the way on one machine

These are of 3d7ab919, the final code of 0.6.0. [The region](busiest-region.md#the-final-code-of-060) and [the comparison](comparison.md#the-final-code-of-060) have the runs.

| At the region's full load | Client loops | The protocol loop | SQL workers | Syncs | Compactions and checkpoints | The rest | All |
|---|---|---|---|---|---|---|---|
| µs for a query | 107 | 34 | 11 | 6 | 8 | 7 | 173 |

| Obstacle | The measurement | What to try |
|---|---|---|
| The region has no slack. | It meets its aims with the whole machine, and refuses 6 to 16% when a fifth is withheld. At twice the load all 15 cores are full. | A cheaper query, or more cores at a site. No part of the client loops is large. |
| A half-idle host pays for its many loops. | A query costs 148 µs at 45,000 a second, and 59 at the peak. | Fill few loops first. It was not built, since it would not help a full site. |
| Pauses set the last few ms of a read's p99. | It is 12 ms against a goal of 10. Both runs with other collectors were spoilt by the machine's host. | Run them again on a quiet machine. |
| TLS for clients is the JDK's. | Its engine is 11% of the client loops over HTTPS. BoringSSL's [closes both directions at once](bugs/edge-tls-half-close.md). | Pass records through the loop's own buffers, as links between nodes do. |
| One WebSocket has one core. | [Other sockets now leave its loop](websocket-at-the-edge.md#sockets-that-leave-a-busy-loop), and a statement costs what it does over HTTPS. | Clients can open several. |
| Hosts of one core have a flat profile, and warm up slowly. | A query costs 390 µs against a goal of 260, and 1 to 2% are refused in the first minute. | Time that minute with and without the AOT cache's profiles. |
