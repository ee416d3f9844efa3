# What grew with the fleet

**Problem.** Everything had been run on three to five sites. We built `bin/simulate census` to count each node's work at
40 sites before paying for machines. A trial on virtual machines had shown about 50 µs of CPU for a packet, so packets
are the unit. "Before" is commit `7545816`, and "after" `4342f16`.

| Packets a second | Before | After |
|---|---|---|
| Sequencer, 122 nodes, 12,000 changes a second | 64,910, and 100 MB | 6,812, and 27 MB |
| Sequencer, 1,002 nodes, half of that | 51,882, on 2,160 connections | 6,653, on 216 |
| Ledger leader, 1,002 nodes, under load | 20,037, on 1,060 connections | 3,750, on 123 |
| The same, idle | 1,184 | 617 |
| The price: a create's p50 and p99 in ms, 122 nodes | 293; 515 | 325; 551 |
| The price: the longest lag of usage in ms | 657 | 848 |

## The feed: 30,000 of the sequencer's messages

All but the last were only reasoned about.

| Option | Verdict |
|---|---|
| A stream to each site, as designed | Halves it, which is not enough. |
| Slow batches for the far replicas | Few packets, but still 80 copies of each entry: 100 MB a second through one loop's TLS. |
| A relay in each region that collects acknowledgements | Every replica syncs for every batch, and the slowest of a region sets its pace. |
| Only the quickest quorum is fed at once. The rest are fed by a peer, and acknowledge nothing. | Chosen. Safety needs no new argument, since a replica could already take entries from any peer. |

## Calls and deliveries: four packets a change

Waiting for company on each of the sequencer's connections would help with 120 nodes and not with 1,000. A gateway that
bundles calls and answers them together lets one leaderless shard hold up the rest. Both were only reasoned about. A
gateway instead makes ordinary calls on a connection that writes at a fixed pace, so tags, time-outs and failures stay
the transport's. At 5 ms the sequencer had 9,847 packets a second and creates a p50 of 323 ms. At 10 ms, with the feed's
batches 11 ms apart and not 8, it had 6,812 and 325 ms.

Falling back to a direct call whenever a gateway fails would make 1,000 edges dial the centre during each outage, and
shake hands with it all at once afterward. So a gateway's "I cannot reach it" is told apart from a gateway that is down.

## A replica's cost for each entry

`ReplicaBenchmark` with 3 million databases, at load averages from 35 to 65, so differences of a tenth mean nothing.

| | CPU µs an entry under churn | On the loop |
|---|---|---|
| Before | 45 | 21 |
| Tallies stored every 32,000 entries, an insert hint, and leveled compaction split by kind of key | 30 | 19 |
| The same with universal compaction; memtables of 16 MiB, which was chosen | 27 to 31 | 18 |
| Memtables of 32 MiB | 28 to 31 | 19 |

More runs made a name dearer to look up, and the sequencer looks one up for each change. Whole filters in memory, in
place of pieces in the cache, took a new name from 10 µs to 4.4 and an old one from 30 to 18, in runs side by side.

Nearly half of the loop's time is still inserting into the memtable. Dropping the index of each shard's entries would save
perhaps a fifth of the whole, but a comparison of digests would then scan the whole log. It was not tried.

## What the census could not see

These came from reading the code with large numbers in mind.

- **A waiting call is not free.** The over-limit set came by a call that waited 2 s, chosen as the cheapest. But a link
  with an open call pings ten times a second, so 1,000 idle watchers meant some 20,000 packets at each ledger leader.
- Unused links pinged every 2 s: 1,800 packets a second on a node with 900 peers.
- A copy counts as whole once it has passed the trimmed part, which is half way. The replica then answered from half a
  map, and the sequencer began to stream it the other six million entries.
- The search of every shard for a name was bounded by calls in flight, which is no bound on 1,000 edges' rate.
- Reads were logged for every account every second, and each account's retention was a call of its own.
- After a power cut every replica had to be back, so a site lost before it stopped all changes for good. In the simulator,
  40 sites less one now take changes again after 12 s.

## Wrong guesses

- We expected lazy tallies and the insert hint to halve the loop's time, since they spare two of four searches of the
  memtable. It fell by a seventh: those two had been the cheap ones. Most of the gain came from compaction.
- Nodes that found their relay stale all went on down the same list, and met at one relay. The test that compares two
  sizes of fleet caught it. Each site now counts on from itself.
- We thought that the first peer to answer would be the nearest. On real processes an emptied replica copied from another
  site, with its own site's peer up. From another region, at 1,000 entries a round trip, it would never have caught up.
  A long read now waits 2 s for offers, and pages between regions are four times as large.

## Left as it is

- **A shard with no leader holds back trimming for all.** Exempting it would make a horizon depend on which shards were
  down, and two logs with one horizon must have the same gaps. It costs disk only while the shard is down.
- **Catch-up rounds** ask all 79 peers. They never overlap and take a round trip to the 70th, so a replica makes about 400
  calls a second at most. With the centre cut off we counted 630 messages.
- **Five times PostgreSQL's rate of create, migrate, seed and first answer.** In a profile of `bin/compare` with 120,000
  databases, the control nodes took 14% of the CPU and applying the catalog at the sites about 5%. The rest is SQL,
  replication and HTTP, so no change to the management path comes near it.

## The census before release 0.1.0

```sh
bin/simulate census
bin/simulate census --nodes 25 --creates 3000 --writes 25000 --databases 12000
```

It runs 40 sites in 8 regions in the simulator, with round trips of 50 to 240 ms between
regions. Every node of a site is an edge and a host, and two are routing replicas. The table gives packets a
second, sent and received, for the busiest node of each kind. Commit 4342f16.

| | 122 nodes, idle | 6,000 creates, 6,000 deletes and 50,000 writes a second | 1,002 nodes, idle | Half of that load |
|---|---|---|---|---|
| Edge and host | 150 | 6,201 | 169 | 1,038 |
| With a routing replica | 198 | 8,465 | 417 | 2,718 |
| Leader of a ledger shard | 412 | 7,878 | 617 | 3,750 |
| Sequencer | 772 | 6,812 | 920 | 6,653 |
| Standby | 400 | 425 | 400 | 415 |
| A create's wait, p50; p99 in ms | | 325; 551 | | 317; 539 |
| The longest lag of usage, in ms | | 848 | | 845 |

The simulator's tasks take no time, so these are counts and network waits, and say nothing of CPU. It has no
pings or TCP acknowledgements, and the census makes no reads. `LargeFleetTest` runs smaller fleets, and fails
if the counts grow with them.

## What a routing replica cost then

Every replica, and each control node, applies every entry. `ReplicaBenchmark` feeds one real store:

```sh
bin/simulate --seeds 0   # builds the tests
"$(bin/find-jdk)/bin/java" --enable-native-access=ALL-UNNAMED -cp "target/test-classes:target/classes:$(<target/test.classpath)" \
  dev.flotilla.catalog.ReplicaBenchmark /tmp 12000000 4000000
```

Commit 4342f16, on 18 cores of an AMD EPYC virtual machine at a load average of 50 to 60.

| With 12 million databases | CPU µs, with compaction | Of which on the loop |
|---|---|---|
| An entry, while filling or copying | 20 | 11 |
| An entry under churn, in two halves of the run | 39; 26 | 16; 16 |
| Looking up a name that exists; one that does not | 27; 7 | 26; 7 |

The tables then took 3.0 GB. At 12,000 changes a second a replica needs 0.3 to 0.5 cores, so 80 of them need
25 to 40. That is the largest cost of creates and deletes in a large fleet, and one replica a site halves it.

## On real processes, before release 0.1.0

Three sites of three nodes, with TLS and PostgreSQL, over loopback on the same machine, at a load average of 48 to 68.
Commit a5ccf91. `bin/flotilla bench turnover --databases 700000 --creates 3000 --seconds 20` filled the fleet, by gateways.

| | |
|---|---|
| CPU of an idle node over 15 s: edge and host; with a routing replica; control | 2.3 to 2.6%; 3.1 to 3.5%; 1.0 to 2.3% |
| An emptied routing replica, from the start of its copy to entry 880,708, in an idle fleet | About 13 s, or 70,000 entries a second |

Under the full load a copy of 12 million databases took longer than 210 s, and was not timed to its end.
