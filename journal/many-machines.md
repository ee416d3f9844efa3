# Loading a fleet of many machines

The figures are [here](scale-of-earlier-releases.md). The first full run is [here](first-full-load.md), and the [second round](#the-second-round) and [a thousand machines](#a-thousand-machines) are at the end. Four early requests for machines were refused. Starting six and adding the rest worked.

## The generator

One generator spends about 80 µs on a query, so 500,000 a second need tens of them. They must still check every answer.

| Option | Verdict |
|---|---|
| Every generator queries every database | Reasoned only. The bounds on an answer would have to be shared between machines. |
| A coordinator hands out work and gathers results | Reasoned only. It is one more thing that a fault can cut off. |
| One for each site, with that site's databases, and a fifth of its queries sent to any other edge | Built first (until 3455eaf). Such a query crossed between machines four times where a real one crosses twice, and each site kept 7,000 connections. |
| One for each site, and a fifth of its databases living at other sites | Chosen. It is kinder to the edges' caches, because a database is always entered at the same site. |

Popularity is ranked within each site, so no database is as hot as one ranking would make it.

A second run cannot know what the first wrote. Saving each database's bounds would fail whenever a generator is killed, so
each run takes databases that none has used. Filling from a template was set aside, unmeasured: the checks rely on each database's
name being in its rows.

## Bottlenecks, in the order in which they were met

**Packets.** A query had cost about 110 µs on loopback at saturation, and the guess was that 200 cores, or 400 µs a query, left plenty
of room. With a machine for each 2-core node it cost about 550 µs, half of it in the machines' network, a tunnel in user space that
spends some 55 µs on a packet. So a site became one machine of 8 cores, with its generator beside it. The tunnel still takes 1.4 cores
there, from any core that it likes.

**A distant routing replica never caught up.** The fill made 20,000 changes a second, and within five minutes 30 of the 40 replicas were up to
4.9 million entries behind, on cores that were a fifth to a third busy. The simulator had not shown it: its tasks take no time, and it had run
12,000 a second at most. There were four faults, all mended in f555189:

- A batch of over 500 entries is two messages, and only the last was passed on to the region. So its peers always had a gap.
- A replica that is 20,000 behind reads from a peer, and got 4,000 entries for each round trip of 0.2 s. That is the feed's own rate.
- A replica that is behind refuses look-ups. An edge gave up after three refusals, all from its own region, and answered 503.
- The status said that nothing was stuck.

With 4 MiB an answer, most replicas gained 5,000 to 40,000 entries a second on the running fill, though a few only held level.
Turning to a nearer peer was added for them.

**The loop.** At 500,000 a second the loops of the 2-core nodes were 80 to 85% busy, and the nodes used only 1.3 cores. Single runs
on the same 40 machines and 12 million databases, without creates:

| Design | Answered | Nodes' cores | Note |
|---|---|---|---|
| One loop | 96.9% | 104 | 39 sites. With creates, 81%. |
| One loop, and 2,048 queries may wait | 83% | | Half of the sites. The slower machines collapsed. |
| Clients on [a loop of their own](overload.md) | 95.8% | 123 | No better: it refused before its queue could form batches. |
| The same, and 2,048 may wait | 99.0% | | The other half, in the same run as the second row. |
| The same, 800 or 1,600 | 97.1% | 125 | Some generators ran out of connections and then of CPU. |
| 512 besides the distant ones, and the second generator | 99.6% | 122 | The excess waited for seconds at the clients, and with creates 25% timed out. |
| The same with two such loops, and four times the generator's connections | 98.9% | 126 | Chosen. The excess is refused. With creates, 86%. |

Lowering the priority of compaction and the compilers, and raising the loop's, changed 96.3% to 97.0% and then 97.7%, in one run whose
JVMs were also getting warmer. Neither was kept.

**Distant queries counted as a crowd.** An edge refuses once 512 queries are under way and its loop is slow. About 260 of those were
merely waiting for another region. They no longer count.

**What is left is the hosts' CPU.** A query costs 250 µs, and a create with its first queries and its delete about 4 ms. The profile is as flat as
[on one machine](cost-of-a-query.md). Refusals came mostly from the same few machines in every run, and some of those lost 4 to 8% of their time to
other guests.

**The layout.** The 40 routing nodes have a core each, and use a tenth of it unless creates are at their peak. And 160 nodes of 1 core, with routing on
the hosts, had answered 545,000 a second in the scaling curve. So 194 of them were expected to carry the full load. They answered 97%, and 88% with
creates: the machines had no eighth core to give, there were 2.5 times the active databases, and a host that is also a routing replica
is a bottleneck for its whole site. Its fill ran at 13,000 a second, and was stopped at 1.9 million.

**Gateways for queries would not help.** Between nodes, encrypting and sending took 5% of a node's CPU, and receiving less. An edge sends 17
queries a second to each distant host, so through one gateway for each region there would be 160: still one to a packet, and a hop more. They were not built.

**Little to batch at low load.** The nodes used 109 cores at 150,000 queries a second, 117 at 300,000 and 125 at 500,000. Most of the
first figure is threads being woken for one query each, so CPU says little about how near a fleet is to its limit. The median wait does.

**The ledger's place.** Its eight shards were founded at the first eight sites, which lie in two regions, and those sites refused the most.
They are now spread over the regions. The large fleet had been founded before that.

**At 1,000 nodes** the limits were the shared cores and the sequencer. Its loop is one thread, and on one core it also competes with
compaction and its calls to PostgreSQL. It needs the two cores that [Sizing](../docs/operate/scale.md#sizing) gives it. Connections were no limit for the nodes: 1,300 each, of 20,000 allowed.
They probably were for the generators, which may open 4,096 to each of a site's 23 edges.

**The first status** of an edge listed 866 of the 1,000 nodes as not answering, because it dialled them all within one call's time. It now dials 64 at a
time and then asks all at once. On one machine that took the nodes that answered from about 625 to all 1,000. It has not been repeated on the fleet.

## What the faults showed

A site was destroyed 50 s before everything was killed, and its shards then had one member gone and two rebooted. They waited for an
operator, as the [restart rule](restart-rule.md) says. Replicas are made anew only after 5 minutes, so that is how long a fleet is exposed to this.

A copy of the catalog began again when its node was restarted half way, both times that this happened. Not changed.

The checker's interactive transactions assume short round trips. Across regions the line for one database's lock outgrew the 30 s limit. Part of that line could only
fail, with a stale snapshot, and now does so at once.

## Wrong guesses

- Forty nodes on one machine took 10 cores at 1,500 queries a second, which looked like a storm of messages. They took the same at 12,000.
- A second loop was expected to add throughput by itself. It did so only once the edge let more queries wait.
- The first pauses that we looked at, of 100 to 300 ms, were taken for the cause of the p99. They belonged to the fill. Under queries they
  were 20 to 55 ms, and the loops waited for a core a third of the time.

## The second round

This followed the rebuilt data path. The rule was to run the full load only once three sites answered everything at its rate for each core. They did not, so it was not run.

**One ranking, with generators that never talk.** Each draws the whole fleet's arrivals and keeps those of its own users.

| Option for a database that several sites query | Verdict |
|---|---|
| Only its own site writes | Reasoned only. Writes from afar, the harder case, would not be tried. |
| Each site owns some of its items | Reasoned only. There are 20 items and 40 sites. |
| All sites write, a read has only a lower bound, and the records' sum must equal the final count | Chosen, for the top 1 in 400. A write that is made twice is found only at the end. |

Drawing from a table of every rank cost about 0.5 µs, which 500,000 draws a second on each of two threads could not afford. The table now has 1,024 ranks, and the
law's integral does the rest. That, and writing requests with no tree, were not timed by themselves. The generator still takes about 70 µs a query on these machines
at the highest rates, and a third of its profile was system calls.

**Bottlenecks,** at 37,500 queries a second on three sites:

| Step | Answered without creates; with 450 a second | What it showed |
|---|---|---|
| Two nodes of 2 cores a site, commit fd3e56c | 53 to 67%; 27 to 47% | Such a node has one loop, which was 90% busy while the second core was mostly idle. |
| Four nodes on the same cores and the routing replica's | 91 to 93%; 82 to 87% | The loops were 50 to 75% busy. One machine was still compiling after three minutes. |
| Four other fleets, warm | 98 to 99%; 87 to 97% | The generator sent up to 4.8 s late after the rate rose, and then in a burst. |
| Heaps touched at the start, the generator's smaller, and commit 83c2411 | 100%; 89 to 95% | It was at most 8 ms late without creates. What is left is the creates' CPU. |

The generator's stalls were probably its first touches of a 3 GiB heap, which are dear in these virtual machines; several things changed in that step. So the first three rows blame the nodes for too much.

- **Schemas that all differ.** In the first profile, SQLite preparing statements again took 13% of the loop, and 30% of its SQL. Not changed.
- **Pauses.** Young collections averaged 50 to 68 ms in new JVMs, with half of their time in the kernel. Touching the heap first gave 34 to 46, and a young generation of 64 MiB
  31 to 53 but more of them. These were on different machines.
- **Late refusals.** Refusals get 1/24 of a loop's time, and the rest of an excess waits at the clients. On an overloaded node even `/health` took seconds, and in the
  160-node curve over a third of the failures were time-outs. Not changed.
- **A slow machine stays slow.** In that curve three sites failed from 1,250 queries a node on. Afterward two of them had far fewer databases awake than other sites, and one's neighbours had begun to
  refuse, so its shards had probably changed leaders. The curve was not repeated with warm JVMs.
- **The hottest database.** One ranking at Zipf 0.99 gives it 33,000 of the target's queries a second, which is all that it can take on a fast machine of its own. Reads on followers, or on
  more than one loop, would be needed. Neither was tried.
- **A restart of everything under load** took two minutes at 160,000 queries a second. The earlier build had answered 99% of 300,000 after 24 s, with nodes of 2 cores and easier traffic. The cores were full
  for a minute, and most failures were time-outs: nodes probably spent that time on queries whose clients had given up, and on new connections, since a client closes the one that timed out.
  It was not profiled. These JVMs had not touched their heaps first.

## A thousand machines

The aim was 250,000 queries and 3,000 creates a second on 1,000 nodes with a core each, at commit a6b384f8. **No query was sent.** We could pay for 22 minutes of these 1,122 cores.

| What took the time | Seconds |
|---|---|
| Starting the machines | 700 |
| Setting the delays, and copying 60 MB to each machine | 350 |
| The fleet's start, which did not finish | 157 |
| Collecting the logs | 80 |

The copy had taken about 10 s on 20 machines, and we had allowed a minute for it. So even a fleet that was ready at once would have had under two minutes of load.

**The rehearsal was the wrong one.** Twenty nodes in six sites were ready in 20 s. They gave 185,355 right answers and no wrong one, at up to 3,300 a second and through both faults.
That tested the scripts. It had 6 routing replicas and 12 hosts, and what failed grows with both numbers. The earlier [1,000 nodes](first-full-load.md#a-thousand-nodes) had founded their shards
in 80 s, but there the tunnel had other cores to run on. The simulator founds such a fleet too, since its tasks take no time.

**Bottlenecks,** none of them mended:

1. **Hosts crowd the replicas that have no map.** Such a replica answers as if it were down, so that a caller goes on to the next. That was added so that a region whose replicas are behind asks the others.
   In a new fleet none has a map, and every call goes on until its 2 s are over. The median replica served 236 requests for placements and 110 heartbeats a second, from 918 hosts. The parts of the hosts' logs that we kept name a median of 31 replicas that they had lost or found.
2. **A slow replica is dialled again at once.** A node drops a link that falls silent, and redials with no growing pause. Nothing bounds the handshakes that a node accepts. The logs that we kept have over 140,000 lines
   each of "has fallen silent" and "is within reach". Ten replicas' machines were never idle, and one loop's timers ran 7, 12, 38 and then 58 s late. It was not profiled.
3. **The slowest replicas hold up all.** In a new fleet a replica counts only when all but a few of the 79 others answer one poll within 1 s, in each of three polls. The polls themselves brought each replica 160 calls a second.
   At the end 74 said that they needed more answers, and the other six did not answer `/ready` in a second. The control nodes counted none as ready, and needed 70. A power cut everywhere ends in the same wait, though the replicas then have maps.
4. **The tunnel shares the one core.** The median replica's process used 15% of it, and the machine 75%. So a real network might have borne the same crowd.

From second 122 the generators also began to ask for their accounts, and their retries brought each control node 1,700 calls a second. The stalls had begun 100 s before that.

| Option | Verdict |
|---|---|
| A call tries the 10 nearest replicas and 6 of the rest | Written, and dropped. We had guessed that each call tried all 80. Its test, on 48 replicas, passed without the change: the time-out already ends a call after about 20, so 16 gains little. |
| A host's periodic calls stay in its region until one has been answered | Reasoned only. A replica would have 115 callers, most of them near. |
| A new replica gathers answers over several polls | Reasoned only. It removes the third bottleneck, but the argument for the fence's safety must be made again. |
| A growing pause before each redial | Reasoned only. It would slow the return of a node that restarts. |
| Start the replicas and control nodes first | Not tried. It is the cheapest way to reach the load, and mends nothing. |

Next time, try the start alone first, with 80 replicas on machines of one core and the hosts packed on a few large ones.

**Since then,** the second and third options have been built, and tried in the simulator only (`ColdStartTest`). Until a replica has answered, a node's periodic calls try the four nearest and one
other, which changes every 10 s. A recovery's answers add up over passes, each of which asks mostly those that are missing. Its safety never rested on the time-out: an answer that is kept is like one that was delayed.

## The customer's run

It has [an entry of its own](customers-run.md).
