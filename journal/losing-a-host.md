# Losing one host of six

**Problem.** In the minute in which a host of six was killed at 11,000 queries a second, the databases that it did not lead had a p99 of [88 ms](long-pauses.md#taking-turns-with-702dbc66). The target is 25.
That leaves 0.6 s of slow answers for the whole minute.

## Where the waits came from

A script read each thread's CPU every 50 ms, and asked each edge for `/health` as often. Three clusters of 55925714 ran side by side on a machine that ran nothing else, once each, with different options.
That machine was slow that hour, so the kill hurt more than it had before. This is the cluster with the default options.

| Seconds after the kill | SQL workers' share of the core in %: one survivor; each of the other four | That survivor's loop | Its slowest `/health`, in ms | The others' |
|---|---|---|---|---|
| Before | 4; 4 to 6 | 62 | 3 | 16 |
| 0.3 to 0.7 | 47; 5 at most | 33 | 327 | 8 |
| 0.7 to 1.2 | 39; 4 at most | 42 | 407 | 5 |
| 2 to 4 | 28; 8 at most | 55 | 208 | 17 |
| 4 to 25 | 14; 5 at most | 64 | 106 | 15 |

**One survivor had inherited all of the work,** in all three clusters. In two of them, over 1% of the queries to the lost host's databases failed or timed out. The shards for which that survivor was the last follower were slow too.

The follower that stands first was [picked by the shard's number](failover.md#on-real-processes), modulo two. Shards are numbered round the hosts, so with six hosts one host has 1000, 1006, 1012 and 1018.
With any even number of hosts, they all went the same way. The test had the numbers of three hosts, and so had every earlier profile of a kill.

| Who stands first | Verdict |
|---|---|
| By a hash of the shard's number | Reasoned about. One host in eight would still leave all four shards to one follower. |
| By the shard's rank among those with the same members | Reasoned about. It is even only while a host's shards have the same members. |
| **The leader deals its shards among the followers, and says so in its heartbeats** (97f8d076) | Chosen. It sees all of its shards, and passes over a follower that is silent or behind. A planned hand-over uses the same deal. |

A first successor whose loop is late could also read its rival's pre-vote before its own timer ran, and give way. It now stands at that moment. That was found by reading, and has a test.

In the [final runs](final-runs.md) the p99 was 32, 77 and 24 ms, against 89, 49 and 88 before. For the lost host's databases it was 116, 280 and 115, against 304, 391 and 513.
The second run lost CPU time to the machine's host. Those runs hold all of the day's work, and their nodes were 20 s older, so the gain is not this change's alone.

## What lost

With the shards shared, two survivors still get half as much work again. Three hosts show the same, so these were tried on three, on a busy machine, in single runs.

| Try | Queries led elsewhere that took over 25 ms, in the first 2 s | The worst p90 among those, in ms | Verdict |
|---|---|---|---|
| Nothing, at 3,600 a second | 2,097 | 211 | |
| A stand-in wakes one database every 3 ms, or less often if its loop is late | 2,897 | 143 | The woken databases' p99 rose from 512 ms to 916. |
| Every 1 ms (897b4c83), at 3,000 a second | 1,552 | 175 | Reverted. The work is the same, and only comes later. |
| No pacing, and no speculation by the second compiler (`PerMethodTrapLimit=0`), at 3,000 and with a smaller young generation | 1,062 | 113 | It costs CPU all the time; see below. |
| No speculation, with workers, background threads and the first compiler at nice 6 | 1,153 | 132 | No gain. On the quiet machine, a young node's read p99 was 152 ms with it, and 53 without. |

**Deoptimisation is real, and is the second cause.** A survivor hit about 120 traps in the 10 s after a kill, since the code for failures had never run. Its first compiler then took 13 to 19% of the core for 0.7 s.
Without speculation it hit seven, and that compiler took 7 to 11%. But on six hosts a query then cost 464 µs against 447, and near the peak of three hosts a read's median was 19 ms against 12.
Only nine classes were loaded after the kill, so a rehearsal of a failover would add little to the AOT cache, which keeps no profiles.

**Four followers for a host's four shards** (fb7e8aaa) would let each inherit a quarter. An idle simulated fleet of seven hosts then sent 1,299 messages a second, where a test allows 925.
Packets set the waits [on many machines](slowest-percent-of-a-fleet.md), so it was reverted, and was never timed in a kill.

## Marking the heap for the sake of compiled code

Four seconds after one kill, the code cache had grown enough for the JVM to start a marking. That took 2.4 s, with two pauses of 50 ms. Another run had the same two pauses.
With `SweeperThreshold=60` (8fb9f595), no log that we read had a marking with that cause. Its gain in the p99 was not timed.

## The youngest nodes

The suspect was the goal for pauses, which had gone from 60 ms to 120. It is cleared. Five clusters of three hosts ran side by side, once, in the same slow hour, at 5,000 queries a second.

| From 5 to 35 s after the fill | A read's p99 in ms | Young pauses in ms |
|---|---|---|
| As shipped | 48 | 18 to 54 |
| A goal of 60 ms | 53 | 12 to 64 |
| A young generation of 256 MiB at most | 71 | 10 to 39 |
| No speculation | 53 | 15 to 30 |

As shipped, 64% of the queries of over 25 ms came in the first 3 s of those 30. No core was idle then: the loop had 56%, the SQL workers 22 to 24%, and the two compilers 12%.
The fill only writes, so the code for reads is cold, and so are most databases' connections. An AOT cache from the real mix [had not helped](slowest-percent.md#cold-nodes).
