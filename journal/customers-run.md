# The customer's run

## The questions, written before any machine was borrowed

One machine of 32 cores holds 40 sites only under a light load (`FortySitesIT`), and three hosts at the customer's rate (`bin/load`). Neither can answer these:

1. Do 40 sites on 200 cores carry 250,000 queries and 3,000 lifecycles a second over 6 million databases? One ranking sends 14,000 queries a second
   of the hottest database to one site, and every routing replica applies every change, so three sites' share does not show it.
2. Do the four faults need no operator at that load, and how soon are 99% answered after every node restarts?
3. What fails first when the load rises?

The smallest fleet that answers them is the customer's own: a machine for each site, and one for the centre. A rehearsal on three sites for each layout comes first.
It proves the scripts, and asks whether a site's five cores are best used by four hosts, two or one.

The first full run left a further question, again for three sites a layout: the hottest database overloads its leader's loop, while half of its site's cores idle.
Do more hosts on the same cores help, or longer turns of the loop? Loopback cannot say, since a packet or a wake-up costs several times less there.

[Scale](../docs/operate/scale.md) describes the machines. It had the second full run's figures until commit 99a16a67, and now has [the last one's](thousand-nodes.md#the-last-run-of-forty-sites). Every figure here is from a single run on such machines.

## The layout

Three fleets of three sites ran side by side at commit 509e7acc, each with 450,000 databases. Each site's nodes shared five cores. Waits are in ms.

| Hosts in a site | At 18,750 queries and 225 lifecycles a second: cores of 15 | p50; p99 | An empty request's p99 | Refused at twice that |
|---|---|---|---|---|
| 4, with no client loops | 9.2 | 9.3; 49 | 15 | none |
| 2 | 6.9 | 3.9; 94 | 21 | 1.9% |
| 1 | 5.5 | 3.3; 16 | 4.9 | 21% |

Fewer hosts send fewer packets, since fewer queries hop from their edge to another host, and Raft's batches are larger. But each host has one main loop, and that is its limit.
The first full run took two hosts a site. That was the wrong guess: three sites' hottest database has 1,600 queries a second, and the fleet's has 17,500.

## The first full run

It was of 509e7acc too. The fill took 320 s. No answer was wrong, and the checker's judges of safety passed its 164,724 operations.
One machine was lost before we had its records, so the usage of the two accounts that all sites share could not be judged. Fetch each record as soon as it is whole.

| Part | Result |
|---|---|
| Ten minutes, without one site whose generator was at fault | 0.037% failed, and the p99 was 786 ms. The generators' own lateness had a p99 of 651 ms. |
| 30 s with lifecycles, once the generator was mended | 0.77% were refused. |
| 20 to 30 s after every node was restarted | 88% were answered. |
| Twice the load | 12% were refused. |

### The generator had three faults

- A thread's pool for an edge took its size from its first request's URL. If that was `/health`, the site's own edge passed for a foreign one and got 32 connections.
  One site lost 3% of its queries to time-outs, while its edges saw no wait over 1.2 s.
- Each database belonged to one thread, which fell seconds behind on the hottest. That also spared the servers: they refused more once it was mended.
- The edges that stand in for a destroyed site got as few connections as any other. That site's users then waited for seconds in the generator.

### BBR holds small messages up

Even at the quietest site, whose empty requests had a p99 of 1 ms, reads had 22 ms beyond their round trips. `ss` showed links between regions with unsent bytes and a window of four packets.
These kernels use BBR, which narrows the window so every 10 s in order to measure the round trip. A window counts packets, and each of our messages is one.

We gave a third of the machines each algorithm, and sampled the hosts' links 40 times under the full load.

| Algorithm | Machines | Samples of a link with unsent bytes |
|---|---|---|
| BBR | 14 | 246 |
| CUBIC | 13 | 10 |
| Reno | 12 | 5 |

A node now replaces BBR with Reno, except for bulk copies (4c05220c). CUBIC would do as well, but where it is not the default only root may choose it. A note to operators would have left the default wrong.
Reno is slower than BBR for a large answer over a lossy link; that cost was not measured, nor the gain in the p99 by itself.

Twice, when 6,000 changes a second began at once, the farthest regions answered 503 in place of 404 for 4 s, since their replicas lagged. Once that failed the checker's `available-without-centre`.
We suspect BBR's slow rise after a rest. In the second run the lifecycles began with no such answer, but the fill still had a few.

### The hottest database's leader

Nearly every refusal came from the site that had the top of the ranking, when that was one of the slower machines. A host's main loop was 55% busy without it, and its leader gets 1,750 writes a second more.
The profile is flat, and the site's other cores idle.

**Eight of nine refused queries were reads,** most of which a client loop could have answered. We had [chosen](admission.md) to refuse reads and writes alike, before hot reads existed.
Now each loop refuses only what it would have to run (bcfabb33). In the trial below, 1.3 reads were refused for each write.

**A turn of the loop was too short.** It started queries for 1 ms, or half as long as its other work, and then paid for a packet to each peer and for waking other threads. So a backlog made no larger batches.
Three sites took 66,000 queries a second at Zipf 1.3, which makes one database about as hot as the customer's. A trial build let a backlog stretch the slice to 5 ms, in every other span of 10 s.

| Hosts in a site | Refused per million, short slices | Long slices | p50; p99 in ms over the last minute |
|---|---|---|---|
| 2 | 47,632; 19,137; 5,169; 19,313 | 1,464; 613; 529; 2,415 | 30; 606 |
| 3, with one client loop each | 7,273; 0; 0; 0 | 0; 0; 0; 0 | 27; 159 |
| 4, likewise | 29,902; 0; 0; 0 | 13,290; 0; 0; 0 | 43; 289 |

The rows had different machines, and each one's first spans had cold JVMs. That rule failed `QuerySchedulerTest`: a modest account beside a flood waited 5.9 ms, where 5 are allowed.
So the slice now grows with the other work, to three times that and at most 5 ms (fe9de225). It stays short where turns are cheap. This form was not timed by itself.
The second run took three hosts a site.

## The second full run

It differs from the first in its machines, its layout, the generator and other people's work on speed. So the gains cannot be shared out among the changes above.

| | First | Second |
|---|---|---|
| Failed beside lifecycles, with a sound generator | 0.77% in 30 s | 0.008% in 180 s |
| Answered 20 to 30 s after the restart | 88% | 95% |
| Answered at twice the load | 88% | 96% |

Its faults were played twice. The first time, the generators were given a start that had passed, and nobody noticed for eight minutes. That left the JVMs cold for the second time.
The higher rates then had to follow the restart closely, so they are probably worse than a warm fleet's.

What is left, none of it tried:

- **The 503s when changes begin at once came back** at the centre's return, with Reno. So BBR was not their whole cause. They were 200 ms or more from the centre, and TCP's slow start is the next suspect.
  A round gives up after 1 s if the replica has not caught up.
- **Two reads by name took 11 and 16 s** at distant edges, while the JVMs were cold and those names were being reused. We did not find out why.
- **A database that turns hot can pass its 1,024 waiting requests,** which are 60 ms of the hottest one's queries.
- **A hot database's leader keeps its other shards.** The placer needs 10 s to act, and the top of the ranking moves every 5.
- **The placer's moves toward users** made the remote share fall during the ten minutes. That is real behaviour, but it is part of why the last minutes were the best.
- **A host gets 1,100 messages a second to confirm others' reads,** and 650 with log entries. Fewer packets would help every wait.

## Soaks beside it

They ran on four cores of a busy machine, each on the build of its hour.

| Seed | Layout, delay and loss | Operations; faults | Result |
|---|---|---|---|
| 140801 | Three sites | 318,462; 48 | Passed |
| 144902 | Two regions, 2 and 100 ms, 1% | 202,668; 38 | Passed |
| 151603 | Three sites, 30 ms, 2% | 263,402; 44 | **Failed** |
| 153604 | Two regions | 204,315; 28 | Passed |

In the third, no judge of safety objected. Two changes of a quota were refused without the centre, which a new judge had wrongly counted. Three management calls got 504 with nothing broken,
20 s after a power cut and 10 s after a node was added. For those 5 s, calls of every kind at every edge took about a second, so the cores were probably full of compilers. That is not shown.
The queue at its hottest lock was 23 s long then.

To find the cause, that seed ran once more at fb7e95bd, on eight cores of its own. **It failed again,** with one rotation that got 504 after 0.7 s, among 283,494 operations.
The lossy link to the shard's leader had fallen silent, and the edge asked that leader only once, although most of its time was left. It now asks a second time, which `LossyRotationTest` holds.
The soak has not been run with that fix, and the first run's three calls may have had another cause.
The independent test's two-region seed 7302 also ran once on cores of its own, and passed with 155,794 operations. That does not explain its delete of 3,054 ms.
