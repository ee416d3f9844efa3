# A thousand nodes, and the last run of forty sites

## The questions, written before any machine was borrowed

The [first try](many-machines.md#a-thousand-machines) of 1,000 nodes with a core each never became ready. Its causes have been mended, but only the simulator has run that many nodes since, and
[its tasks take no time](slowest-percent-of-a-fleet.md#a-thousand-nodes-counted). One machine of 32 cores holds about 300 real nodes, with no load. So neither can answer these:

1. Are 1,000 nodes of one core ready within 3 minutes, when all start at once with TLS and the regions' delays?
2. Do they answer 250,000 queries and 3,000 lifecycles a second rightly, through a central outage and a site's loss?
3. Does any control, routing or ledger node then use over 70% of its core?

The smallest cluster that gives each node a core has four machines of eight cores for each site. A rehearsal with three such sites comes first. It proves the scripts,
and asks what a node of one core does with the fleet's hottest database.
Eight of its machines then play the eight regions, to show why distant edges answer 503 after the centre's return. That needs real TCP over long round trips, since our imitation does not show it.

The first run answered the first and third with yes. But it refused 1.5% of the queries, and its generator spoiled the site's loss. The suspected causes need some 900 edges to show, so a second run asks:

4. Are those refusals and the slowest waits gone once edges connect in advance, and does the fleet then get through a site's loss?

One question remains for the customer's 40 sites, which [last ran](slowest-percent-of-a-fleet.md#the-third-full-run) before this release's last changes:

5. What are the released code's waits at the full load, does it recover from the four faults in time, and what limits it at twice the load?

Five sites come first. Queries and hot reads have become cheaper since three hosts a site were chosen, so one or two larger hosts may now be quicker.
The last run's warm-up then refused many of the hot databases' writes. Three more sites beside it ask whether the new short turns after 48 spread reads cause that.

Every figure below is from a single run on [shared virtual machines](scale-of-0.5.0.md#the-machines), unless it says otherwise. Waits are in ms, less the round trip to a database's site.

## A thousand nodes, twice

Seven nodes on each of 160 machines started in 2 minutes, and had their program 45 s later. A machine for each node had needed 18 minutes.
The first run was of 55925714. The second had b1978a99 and 40 minutes of other people's work, other machines, and 80 s of warm-up where the first had 50. So its gains cannot be shared out exactly.

| | First | Second |
|---|---|---|
| Ready: the sites' nodes; the control nodes | 23 s; 67 s | 21 s; 68 s |
| Failed, in the four minutes before the site's loss | 1.5% | 0.9% |
| Median wait then | 12.5 | 8.9 |
| p99 of a read of a database that had rested | 881 | 239 |
| Failed at half of the load, from second 20 on | 1.9% | None |
| The sequencer's core, on average before the outage | 65% | 67% |
| Right answers; wrong ones | 82,273,070; 0 | 88,009,126; 0 |

**An edge's first query to a host waited for a handshake.** That takes three round trips. With 120 edges every pair is connected within seconds, but 920 have 845,000 pairs.
So the p99 of a rested database's read was 900 at a quarter of the load, and still 500 after four minutes. A database that turned hot was worse off. Its leader and each copy were dialled by up to 900 edges at once,
and the leader dialled them all back to send its plan.

| Option | Verdict |
|---|---|
| Send the first query through a connected neighbour | Reasoned only. It needs a second path for every query, and the hot leader would still be dialled. |
| Every edge connects to every host at its start | Reasoned only. A fleet whose queries stay at home would pay for links that it never uses, just when it is busiest. |
| Each query that leaves the site opens one more link, at most 20 a second | Chosen. In the second run that p99 fell from 942 to 668, 245 and 35, in spans of 20 s at one rate. |

**Every node dialled each dead peer ten times a second, for ever.** By the logs, nearly all of 900 edges had been connected to each of the lost site's 23 hosts, which makes about 200,000 dials a second.
The nodes' cores rose from 264 to 298 with the loss. A peer for which nothing has been meant in the last second is now dialled so seldom that the whole fleet sends it 200 a second. The cores then rose from 241 to 248.

**The generator spoiled the first run's loss of a site.** That site's users went to eight neighbouring edges, to each of which it could open 27 connections. They then waited in the generator for 10 s.
It now takes three such edges for each of its own. In the second run those users failed for 4 s, which is how long its imitation of a load balancer takes to notice.

**We took the handshakes for the whole cause of the refusals, and were wrong.** In the second run, about half of the databases that reached the top of the ranking were spread within a second or two, and then answered in 20 ms.
The others stayed overloaded for all of their 5 s. In three such cases, each of the site's 23 edges had a copy. The copies passed nearly half of their reads on to the leader, and asked few questions.
One such leader's core was full: 18% went to the compilers, 16% to sending and 10% to SQL. A copy whose question is not answered in 1 s gives its reads to the leader, which keeps a late leader late.
And the leader sends each of its 1,750 commits a second to 23 copies that have 550 reads each. Those causes are read from the code and from counters 15 s apart.
Fewer copies for a database with many writes, or copies that refuse reads while their leader is overloaded, are the things to try. The rehearsal, with three sites, collapsed in one surge of ten, so it can test them.

**The sequencer is at its limit.** Its loop took 52 to 57% of the core, its calls to PostgreSQL 5%, and compaction and checkpoints 6 to 7%. The profile is flat.
In its busiest minute it had 73%. A large compaction fills the core of any node that holds the map for some 10 s, at low priority. A host spent 29% of its core on 285 queries a second, since almost no packet is shared at that rate.

One attempt at the load was lost, at a cost of 55 core-hours. Its generators were not ready by their start, and we looked only after 80 s.

## The 503s at distant edges

Forty small sites on eight machines lost their centre three times, at 3,000 lifecycles a second. No look-up failed at its returns, but nine did at its *losses*.
In the logs of the [third full run](slowest-percent-of-a-fleet.md#the-third-full-run), one of the two failing sites had reached the centre a second after the others. Both cases leave a region to read from distant peers while it is not fed.

`DistantFeedTest` now has both. Its trace showed that each read went to another peer, and so over another connection that had been idle. A round also gave up after 1 s, and the next could not begin meanwhile.

| Look-ups in one seed, in virtual time | The centre reaches a region 1 s late: unsure of 400; longest wait | It is lost in full flow: of 350 |
|---|---|---|
| Before | 3; 2,264 | 0; 1,291 |
| A round waits 2 s for its entries, and the next need not wait for that | 0; 1,964 | 0; 1,195 |
| And the distant peer that answered last is asked first | 0; 1,219 | 0; 923 |

At first 85 were unsure, and no change helped. The imitation of TCP was at fault: its window did not grow while one large message left, so 28 KB took eleven round trips and not four.
The older test passes with either imitation. Reading from a neighbour while a distant read is under way was the earlier suspect, and was not built.

## The judge of progress

It wanted a tenth of all reads to succeed. The checker reads each deleted database at every edge, so 31,383 of the third run's 35,455 reads got 404.
It now leaves out a read that began after a confirmed delete and got 404, and wants a quarter of the rest. That is stricter wherever such reads are under 60%, and in a soak they are about 11%. An independent tester reviewed it.

## The layout, once more

Five sites took 22,500 ordinary queries, 375 lifecycles and one hot database's 17,500 queries a second. The layouts took turns on the same machines, and the trial decided little.

| Hosts on a site's five cores | Cores used | Ordinary reads' p50; p99 | Note |
|---|---|---|---|
| One, with three client loops | 1.9 | 4.4; 35 | Its main loop was 82% busy on sound machines. |
| Two, with one each | 2.4 | 5.0; 2,346 | One machine lost 2.9 cores to other guests, and 8% of the hot queries were refused. |
| Three, with none | | | That machine's fill made the generators miss their start. |

One host is the cheapest, and was the quickest that we have seen. But some machine among forty is always slow, and that loop has nothing to spare for it. So the last run kept three hosts a site.

## The last run of forty sites

It had the third run's layout, on an older kind of processor. The generator, whose work had not changed, took 140 µs for a query where it had taken 108. The nodes' cores rose by less than that, from 69 to 81.
But a hot database's leader had had little to spare before, and now had none. **We could not run both builds on the same machines, so a loss in the code is not ruled out.**

The ten minutes ran twice, because the first time found a fault.

| | Third run, 99a16a67 | 4acc4764, after the fill | With 536051a3, after the faults |
|---|---|---|---|
| Answered | 99.995% | 99.87% | 99.60% |
| Refused reads; writes | | 82,722; 107,971 | 524,156; 71,193 |
| p50 | 4.9 | 7.6 | 8.8 |
| p99 of a read; a write; a new database | 56; 62; 297 | 557; 1,229; 1,663 | 401; 561; 1,090 |
| Of an empty request | 14 | 74 | 41 |
| A read's p99 in the last 210 s | 41 | 68 | 125 |
| Cores: without lifecycles; with them | 71; 96 | 80; 106 | 82; 116 |
| Answered at twice the load | 94.1% | 98.6%, but many creates got 504 | 90.8% |

**A full leader refused every write that came through another edge.** The warm-up showed thousands of refused writes at sites whose reads passed.
We first blamed the new short turns after 48 spread reads. Three more sites changed that rule every 5 s under 21,000 hot queries a second, for nine surges each.
With the rule, 1,664 queries failed. Without it 1,628 did, and with it only for short queues none. Two surges made each count, so that shows nothing.

The records then gave the cause. Failures stayed level at about 1,280 a second, which is exactly the hot database's writes from other edges. Since 971c4131, an edge's own hot reads had waited in the line of the database's id,
while the edge admitted them by the line of its name. So it never refused one, and they crowded out all that was forwarded. They now wait under the name again, and `SpreadReadTest` holds that.

**That fix has a price.** A third fewer writes were refused, and their p99 halved, but three times as many queries were refused in all. A write costs a leader as much as many reads, so refusing writes frees its loop sooner.
The last column also had databases that began asleep, and JVMs that had started under load, so its loss is not all the fix's. We kept the fix, since a database that takes no writes from most edges is unusable,
and [admission](admission.md) had chosen to refuse both alike. Refusing by cost might do better than either, and was not tried.

**A starved machine sets the whole fleet's waits.** In the first ten minutes, three of the forty sites had 58% of the reads over 100 ms. Two of them had lost 2.4 and 1.8 cores on average.
A host that gave up its shards when its loop stays late would help most, and is still not built.

No look-up of the checker failed at the centre's return, and `progress` passed. The new program was copied to the machines in seconds 215 to 246 of the faults, which added some load there.
The scaling curve was not run again, since the second ten minutes took its time.
