# Rehearsing before a host takes shards and clients

**Problem.** A host that returned under load stalled twice, as its clients came and as its shards came, although [both were paced](coming-back.md). The worst 5 s had a p99 of 400 to 800 ms.
Profiles gave 16 of a cold host's first 27 CPU seconds to loading, compiling and slow code, and 3 to cold data. JDK 25 saves no machine code, so only running the code compiles it.

## Options

| Option | Outcome |
|---|---|
| A better recording for the AOT cache, other thresholds, fewer tiers | Measured in a study. None gained more than a few seconds. |
| More SQL on databases in memory | `SqlDrill` does that. It misses the edge, tokens, the leader and the management calls. |
| Mirror real reads to the returning host | On paper. It warms neither the edge nor writes, and runs tenants' SQL that nobody asked for. |
| A private fleet on stores in memory | On paper. Closing it is safer, but its compiled code would know another class of store, and be thrown away at the first real query. |
| A private fleet of real nodes, loaded from a second JVM for a fixed time | The study's trial. Its worst 5 s had 42 to 55 ms, but clients came back after a minute, the second JVM was outside the budget, and it leaked 100 threads. |
| The same, with a small load in the node's own JVM, that ends by a count | Chosen. |

## What keeps it out of the way

| Question | Answer | Set aside |
|---|---|---|
| When is it worth it? | When the nearest edges each serve over 1,000 queries a second. The status call already says so, also in 0.5.0. | The rate of the log, which misses reads. Rehearsing always, which would slow every test and every laptop. |
| How are shards kept away? | The host reports a strain of 250 ms. Leaders already give shards back eight times more slowly to a follower that is more strained than they are. | Declining to lead, which would also refuse a leader that must go. |
| How does it end early? | A leader whose own queries wait longer gives a shard back at the usual time, and leading anything ends the rehearsal. So no message changed, and a roll from 0.5.0 gets all of it. | Polling the survivors, whose status has no measure of strain. |

The test of what is left behind found one thread: the JVM starts its thread for time-outs at the first use, and it was born with the rehearsal's low priority.

## How long

`bin/load usual 4000:30 return:30 --databases 24000`, one run each, side by side on an Intel machine whose other cores were busy. Each host has one core.

| Queries rehearsed | p99 of the worst 5 s, as the clients come; as the shards come | Seconds until the clients are back; all shards |
|---|---|---|
| None | 726; 199 ms | 8; 28 |
| 4,000 | 71; 68 | 20; 35 |
| 15,000 | 72; 76 | 36; 49 |

We had guessed that the rehearsal must be long enough for the second compiler. It need not be: the stalls were the loading of classes and the first compiler, which the AOT cache starts at a method's first call.
What is left does not depend on the count, so it is cold data: the edge's tokens and routes, and the databases' wakes.

With the default of 6,000, at 5,000 queries a second over 12,000 databases on cores that other work shared, the worst 5 s had 106 ms, and no create failed. The clients were back in second 32.
The host's resident memory went from 890 MiB to 1,470 during that rehearsal, its own growth included, and did not fall afterward. Its budget was 4,096.

## In the busiest region

`bin/load region 32500:30 32500:5 return:10`, on an idle AMD machine of 32 cores, one run. Each host has five cores, and rehearsed 6,000 queries.
The clients were back in second 14, and all shards in second 29. The p99 of each 5 s was 13 to 27 ms, and no query or create failed.
A run with no rehearsal had 12 to 126 ms, but its machine's host took much of its CPU, so that the steady p99 was 18 ms and not 7. It proves little.

## Its memory

The JVM bounds the heap and the direct memory for both fleets together. Outside the heap, a host grew by about 120 MiB during one rehearsal. It now draws 256 MiB from the part for statements, of which a host that leads nothing runs few, and does not rehearse without them.
A part of its own would be lost to the caches for the rest of the node's life. The draw is a reservation: what bounds the use is the fixed count of queries.

## A rolling upgrade

The step `upgrade` stops the next host as soon as the last one's `/ready` allows. No query failed, but the worst 5 s had a p99 of 1,425 ms, and 676 creates got 429.
The stops came in seconds 1, 17 and 28. A host said that it was ready when its rehearsal ended, so it was given its own shards and half of the next one's at once.
It now says so only when its own are back. On hosts of three cores at 16,000 a second, the stops then came in seconds 1, 35 and 66, the worst 5 s had 230 ms, and no query or create failed.

## Not built

**Preloading the databases that were hot.** A profile of the 0.5 s after each of two hand-overs gave the new leader's SQL workers, which do the wakes, 14 and 17% of the core. The compilers had 36 and 27%.
A follower cannot keep a database's object or its pages, since it does not follow their versions. It could only open a connection, load the schema and fill the store's cache, which is under a third of a wake.
So a preload would spare about 5% of a core for a second, for a new message and a second way to run SQL. As the clients come, the first compiler has 25% and tokens 4%.

## On starved cores

A tester's clients ignored `/ready` and stayed with a rebooted host, on cores at a load average of 90. In one run its loop stood still for up to 5 s during a rehearsal of 35 s, and some calls took 41 s.
That did not come again. In the control, the longest waits after a reboot were 5.6 and 8.9 s with a rehearsal, and 2.4 to 6.1 s without.
Ending a rehearsal at a stall of one second was written and passed its test, but was not kept: the cause of the stalls is not known, and most of the wait is a cold JVM's either way.
