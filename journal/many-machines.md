# Loading a fleet of many machines

The figures are in [Scale](../docs/scale.md). The full-load run was prepared and not made: four requests for machines, of 83, 4, 4 and 2
nodes, were refused.

## The generator

One generator spends about 80 µs on a query, so 500,000 a second need tens of them. They must still check every answer.

| Option | Verdict |
|---|---|
| Every generator queries every database | Reasoned only. The bounds on an answer would have to be shared between machines. |
| A coordinator hands out work and gathers results | Reasoned only. It is one more thing that a fault can cut off. |
| One for each site, with that site's databases, a common start time, and a record that adds up by the second | Chosen. Only an account that all sites share has to be judged in the merge. |

It has two prices. Popularity is ranked within each site, so no database is as hot as one ranking would make it. And a query that enters
elsewhere crosses the distance twice, so the generator measures that trip and takes it off.

A second run cannot know what the first wrote. Saving each database's bounds would fail whenever a generator is killed, so
each run takes databases that none has used. Filling from a template was set aside, unmeasured: the checks rely on each database's
name being in its rows.

## Bottlenecks

**Packets, on separate machines.** A query had cost about 110 µs on loopback at saturation, and the guess was that 200 cores, or 400 µs
a query, left plenty of room. Six virtual machines spent about 550 µs, half of it outside the node, mostly in their network's tunnel. Two
of a query's five packets are the client's, and no batching between nodes can save those. Not fixed. Gateways for queries were not tried:
they would add a hop to the fifth of the queries that leave their site, and nothing to the rest.

**Little to batch.** On the same machines, the nodes' own CPU for a query was 896 µs at 3,000 a second and 285 µs at 15,000. Even at the higher rate a
node made 290 to 500 fsyncs a second, for 750 writes, and its loop took 64% of its CPU against 21% for SQL. A fleet spreads a load thinly, so
the cost at saturation says little about it.

**Collections on two cores.** In a sample of eight, young collections took 11 to 87 ms, about once a second. That alone would miss a p99 of 5 ms. The collector's options have changed since, and were not measured there again.

**The ledger's place.** With 40 sites at a light load, the first eight nodes used 39 to 49% of a core and most others 20 to 26%. The ledger's
shards are founded at the first eight sites, which is the likely cause; the probes' reads of usage are part of that load. Those sites are in two regions. Not changed.

**Wrong guess: background work at 40 sites.** Forty nodes on one machine took 10 to 11 cores at 1,500 queries a second, which looked like
a storm of messages. One node served about 165 calls a second, and its profile had no peak. The same nodes took 10 cores at 12,000 queries a second:
42 JVMs on 18 cores pay for each wake-up, and wake less often when they have to queue. So one machine cannot give a scaling curve, and none is reported.

## What the faults showed

The checker repeats a branch's create for two minutes, which is also how long the centre was cut off. It gave up 1.3 s after the cut ended,
and later reported the branch's inherited rows as written by nobody. The run was not repeated.
