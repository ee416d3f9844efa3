# The slowest 1% of a fleet

**Problem.** The [customer's second run](customers-run.md) used half of its cores, yet its p99s were 99, 96 and 362 ms, where 10, 20 and 100 are wanted.

## The questions, written before any machine was borrowed

That run's records show a read's median at 5.8 ms and its p99 at 71 even at sites with no hot database, whose hosts had 2,100 queries a second. One machine's loopback does not show such waits at that rate.

1. What does a quiet site's read wait for on separate machines: the network, a sleeping core, a core that another thread has, or a pause?
2. Which layout of hosts and client loops suits a site's five cores, with and without the fleet's hottest database?
3. Why does a distant routing replica lag for 4 s when changes begin at once? That needs real TCP over a long round trip, which our imitation of distance does not have.

One region of five sites and a distant centre is the smallest fleet with the customer's pattern of messages. Layouts take turns on the same machines, since machines differ twofold.

Those five sites showed a gain from a new layout, which leaves two questions for the customer's 40:

4. What are the waits of this release's code at the full load, and does it get through the four faults in time? Five sites have neither the regions nor the feed's tree.
5. How does the load that a fleet carries grow with its sites? The same machines can run fleets of 3, 5, 10 and 20 sites side by side afterwards.

Every figure below is from a single run on [shared virtual machines](scale-of-0.5.0.md#the-machines), unless it says otherwise. Waits are in ms, less the round trip to a database's site.

## Where the second run's slow reads were

Of its reads, 0.85% took over 100 ms. We grouped each site's seconds by the load that its users offered.

| A site's queries a second | Share of the reads | Share of those over 100 ms | p50; p99 | An empty request's p99 |
|---|---|---|---|---|
| Under 6,500 | 61% | 27% | 5.8; 71 | 18 |
| 6,500 to 16,000 | 30% | 19% | 8 to 12; 82 to 108 | 18 to 27 |
| More: it has the hottest database | 8% | 54% | 18; 332 | 54 |

| Other cause | What the records show |
|---|---|
| A database that has just turned hot | The p99 was 165 in the first second after the top of the ranking moved, and 94 from the third. |
| Slow machines | Away from hot databases, a site's p99 followed the cores that other guests took from its machine: 41 to 47 at best, with 0.3 taken, and 218 with 1.9. |
| Collections | A host paused for 0.07% of the time. That is too little to set the p99. |
| The generator | Its own lateness had a p99 of 6. But by our count one new database in 40 also paid for its handshake with a distant edge, which is enough to set that p99. It now connects before the load starts. |
| Links | They were not separated. An empty request to another site had a p99 of 24, against 18 at home. |

## Five sites

**A loop ran for 45% of the time, and waited for a core for another 28%, while three of the machine's eight cores idled.** These kernels put a thread that wakes on a core that is already busy.
Each packet between machines also passes two relays in user space, which took 1.4 cores and are placed in the same way. A read wakes about ten threads in turn, so its median was 5 ms with no queue anywhere.

A script changed the threads' cores in running nodes every 2 s, 16 times for each variant. The load was 22,500 ordinary queries and 375 lifecycles a second, with three hosts a site and no client loops.
A second generator sent 17,500 queries a second to one database, which changed every 5 s. The p99 here is the median of each second's, since single stalls set the overall one.

| Threads | Run | Ordinary reads: p50; p90; p99 | The hot database's |
|---|---|---|---|
| Free on the five cores | 1 | 8.8; 71; 154 | 35; 165; 165 |
| Free, and the loops ask for short turns | 1 | 10; 54; 117 | 20; 54; 108 |
| Each loop on one core, and the rest free | 1 | 6.6; 54; 108 | 15; 165; 108 |
| **Each loop on one core, and the rest on the other two** | 1 | 6.6; 35; 71 | 12; 47; 71 |
| Free | 2 | 6.6; 18; 31 | 20; 47; 62 |
| **Each loop on one core, and the rest on the other two** | 2 | 3.8; 10; 27 | 8.8; 35; 35 |
| The same, with short turns | 2 | 4.4; 10; 20 | 8.8; 20; 35 |

In run 1, one machine lost 3.3 of its 8 cores to other guests. In run 2 the overall p99 of ordinary reads was 47 both free and set apart. So the sure gain is in the median and the p90.
The variant in bold became `-Dflotilla.loopCore`. Short turns may add a little, but that was within the noise, and they were left out.

What did not work:

- **Setting the cores apart from the start.** After a restart under load, the compilers, the collector and the workers that wake databases had two cores for three hosts. Ordinary queries failed for over 30 s.
  When each host could use its loop's core too, they failed for 10 s, against 15 s with all threads free. Those two also began with larger heaps. So a loop takes its core only after a minute.
- **Client loops on the two shared cores.** At the hot site they starved there, and an empty request's median reached 140 ms. Without client loops, a query also wakes two threads fewer.
- **Two hosts a site,** each with a client loop. They used 1.95 cores where three use 2.2, and were as quick on sound machines. But the slow machine then refused half or more of the hottest database's queries, and with three hosts under 1%.

A machine that has lost half its CPU set the whole fleet's p99 in every layout, since a fifth of all queries go to other sites. Handing its shards to their followers might help, and was not tried.

## The faults that the second run left

**Distant edges answered 503 when changes began at once.** The suspect was TCP's slow start, and it was only the trigger. The sequencer feeds a region through its quickest replica.
While that connection got up to speed, the idle ones beside it seemed quicker, so the feed moved every 300 ms, each time to another cold connection.
A look-up also waited for its own read from a distant peer, long after the feed had brought the entries. `DistantFeedTest` imitates slow start, in virtual time:

| Of 300 look-ups, in three seeds | Unsure, which is a 503 | Mean; longest wait |
|---|---|---|
| Before | 25; 9; 15 | 750; 2,700 |
| The replica that has the feed keeps it | 0 | 600; 2,300 |
| And a round ends as soon as the entries are there | 0 | 220; 670 |

The first row had 6,000 changes a second. The others had a sixth of that and of TCP's first window, to make the test quick.

**The two reads that took 11 and 16 s were not look-ups by name.** They were exports of a database with a blob of 1.5 MB, which the checker records as reads too. Each crossed the world twice,
from the leader to an edge and from there to the checker. One such leg took 9 to 11 round trips on new connections, so two explain about 5 s. The rest is not explained.

**A database's 1,024 waiting requests** were a bound from before hosts shared their 8,192 among tenants. It is gone. It caused a tenth of the logged refusals in the ten minutes, and the loop's own backlog the rest.
On a starved leader, whose turns took 50 ms, copies began to serve only a second after a database had turned hot, since each step of making one takes a turn.

**Soak 151603 failed a third time,** at 4b860bc0, with builds on its cores. Five changes got 504 because their link to the sequencer was silent for 0.75 s. The edge failed their calls at 0.7 s, threw away the answers,
and then waited for another 1.6 s, as it must before it tells of a lost order. Such a call now stays open. A sixth was not confirmed within the sequencer's 2 s, for a reason that we did not find.
With the fix, at 7313cd7d, the seed passed with 217,061 operations and 42 faults. A call still fails if its connection is replaced, and three losses of one packet still use up its time.

## The third full run

It was of 99a16a67, and [Scale](../docs/operate/scale.md) had its figures until commit 536051a3. It differs from the second in its machines, its layout, the generator's early connections, and others' work on hot reads,
packets, pauses and lifecycles. So the gains cannot be shared out. Both runs' machines lost 0.7 cores to other guests on average.

| | Second | Third |
|---|---|---|
| p99 of a read; a write; a new database | 99; 96; 362 | 56; 62; 297 |
| Reads over 100 ms | 0.85% | 0.28% |
| A read's p99 at quiet sites; at the hottest database's | 71; 332 | 47; 165 |
| Cores: without lifecycles; with them | 82; 102 | 71; 96 |
| Failed per million: in ten minutes; beside the lifecycles | 95; 81 | 52; **150** |
| Answered 25 to 30 s after the restart | 95.2% | 97.0% |
| Answered at twice the load | 96.0%, on cold JVMs | **94.1%,** on warm ones |

**The new layout has a price.** With no client loops, a hot site's three loops also do all of its HTTP, while its other two cores idle. That is the likely reason for the two figures in bold.
A node that starts client loops only under such a load might have both, and was not tried.

**The 503s at the centre's return are fewer, and not gone.** Six or seven look-ups got them at two sites of one region, against 15 before. So the test's two causes were not all.
A replica reads from one peer at a time, and a read from a distant one may hold up that from its neighbour for 2 s. That is the next suspect, from the code alone.
The test does not show them even if its centre has just returned from a partition, in four seeds.

**Five sites recovered from a restart in 10 to 20 s, and forty needed 35.** The forty had 150,000 databases a site where the five had 100,000, one site was missing, and some machine among forty is always slow.
From 20 s on, most refusals in each 5 s came from one to three sites.

The checker's `progress` judge failed for the first time, since reads of deleted databases grow with the number of edges and count as failures. We left the judge as it is.
A further soak, seed 180901 with two regions 100 ms apart and 1% loss, passed with 181,293 operations and 34 faults.

## A thousand nodes, counted

`bin/simulate census --nodes 25 --creates 3000 --writes 25000 --accounts 1000 --databases 8000` runs 1,002 nodes in 40 sites. Tasks take no time there, and it sends no reads.
The fleet was ready after 44 s, no call failed, and usage lagged by 0.63 s at most.

| The busiest node of its kind | Packets a second: idle; loaded | Messages, loaded | Connections | Most of them for |
|---|---|---|---|---|
| Host | 237; 755 | 759 | 50 | Raft |
| Routing replica, which is a host too | 572; 2,634 | 2,695 | 91 | Its site's usage |
| The same, leading a ledger shard | 726; 3,592 | 3,689 | 134 | The same, and the ledger's log |
| Sequencer | 678; 6,790 | 27,198 | 218 | Creates and deletes |
| Standby | 368; 405 | 405 | 124 | Polling the replicas |

By the second run's costs, a replica would take about half a core and the sequencer 0.6, against a limit of 0.7. Only the real run can say.
