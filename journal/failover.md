# Failover within a second

## The problem

A killed or paused leader may cost at most 1 s, and a process that has plainly died 300 ms. `bench failover` took over 2 s in 7 of 20 trials, with five nodes on six busy cores.

## The protocol's share

No member may support a candidate while a lease that it gave can still run. A refused connection proves nothing, since a firewall or a proxy refuses too. So the only way to be quick is a short lease.

| Step | Was | Is |
|---|---|---|
| Votes are held | 600 ms from any message of the leader | 240 ms from its last heartbeat, which alone renews a lease |
| A dead leader's followers stand | At their next tick, up to 100 ms later | On a timer, as the hold ends |
| A candidate whose peer was still holding its vote asks again | At its next tick | As soon as that peer stands too |
| A silent leader is given up after | 8 or 9 ticks | 7 or 8, as the transport gives up after 700 ms |

With these four changes, in 100 simulated runs of each (`ElectionTest`), the first commit came 152 to 251 ms after a kill, and 611 to 796 ms after a pause.

The lease is 200 ms, and heartbeats are 100 ms apart. So reads now wait for a heartbeat's answer once it is 100 ms late, where it was 400 ms. They wait only for the excess, and nothing else follows from a lapse.
A shard whose nearest follower is more than 100 ms away, there and back, pays that on some of its reads.

| Set aside, on paper | Why |
|---|---|
| Take a refused connection as the lease's end | A leader behind a rejecting firewall would answer stale reads. |
| Heartbeats every 50 ms, for more slack | Twice the packets and wake-ups on every idle node. |

## On real processes

[The earlier figures](figures-of-earlier-releases.md#failover) has the final figures. The old code was not run again on that idle machine, so how much of its 3.7 s was the busy cores is not known.
The new code, on six cores of a machine with a load average of 65, still had one wait of 2.3 s in eight trials.

At 12,000 queries a second, the logs showed new leaders 50 to 140 ms after the connections broke, yet waits of up to 1 s. So the rest comes after the election, as the new leader wakes the lost node's
databases and works off the queries that waited. We did not profile it. The logs also showed that one follower won every election, since it noticed first and ties went by name. It then led two thirds of the fleet.
The shard's number now picks a first successor, which has a head start of 25 ms after a death, or one tick after a silence.

| 12,000 a second, five trials of each | One follower takes all (22f6a317) | They share (627f9190, but for its rebase) |
|---|---|---|
| Killed: until a shard answers, longest | 1,300 ms | 745 ms |
| Paused: the same | 1,291 ms | 1,161 ms |
| Queries refused with 429 | 480, all in one trial | 0 |

These are single runs, and other work landed between the two commits, some of it on admission.

## Thousands of settlements

**Problem.** In the busiest region, a paused host's databases waited over 3 s, although the elections took 0.8. That had been put down to survivors with no margin, and then to a new rule for refusals. Both guesses were wrong.

A profile of the survivors, taken only during a pause, showed `ReceiptRing`. Every query that was under way at the silent leader is [settled](exactly-once.md), and each settlement read all of the shard's receipts on the new leader's loop.
That took about 0.7 ms of cold code. A killed leader has few queries under way, and a paused one has all of 0.7 s. Earlier profiles were of kills.

| Option | Verdict |
|---|---|
| An index that each write keeps | On paper. Every write would pay, on three replicas, for a search that comes once a failover. |
| Each edge's highest number | On paper. The new leader's first write from that edge is higher than all that wait. |
| Settle no read | On paper. Only the host knows that a statement does not write. |
| **Each block sorts its attempts' hashes at its first search** | Chosen. A write pays one store, and the first search reads what each did before. |
| Give a silent leader up after 4 ticks, not 7 | On paper. Hosts on shared machines stall for that long, and each needless election empties caches. |

| Longest wait of the paused host's databases, in ms | Before | With the index (with the cache's profiles in the first row, on both sides) |
|---|---|---|
| Hosts of three cores at 20,000 a second, on a busy Intel machine: a first pause; a later one | 1,385; 1,142 | 1,161; 802 |
| The busiest region at 32,500 a second, on an idle machine, once each. The second run's nodes were a minute older, and had other changes too. | A p99 of 3,240, and 440 refused | 1,417 |

## A failover is no overload

With that mended, one pause in the region still gave 1,164 queries 429, although their databases were led elsewhere. One of five pauses on smaller hosts did the same, in a build that logged each loop's queue.
All refusals that we read were of the hot database. Its host had the lost one's clients and backlog for 0.8 s, and a loop bears 8,000 arrivals while it is crowded. That was meant to last 8 s, and at 12,000 a second it lasts 0.7.

| Option | Verdict |
|---|---|
| More patience, or a least time for every crowd | On paper. Each flood would then wait that long for its first 429, and leave a backlog at its clients. |
| No refusal after a node wins a shard | On paper. That also follows a restart of everything, where refusing early is what helps. |
| No refusal after a settlement | On paper. Time-outs cause those, so overload would switch its own cure off. |
| **No refusal for 2 s after losing a node of the same region** | Chosen. It is a special rule, but the queue alone cannot show why it is long. |

None of the next seven pauses failed a query. One in five before makes that weak evidence, and `QuerySchedulerTest` has the case itself.

## Soaks

Three soaks on 22f6a317 kept to the faults that had failed seeds 61, 132 and 52, so they are not those runs again. The first two shared 8 cores, at a load average of 20. All passed.

| Layout | Faults | Minutes | Operations |
|---|---|---|---|
| `three_sites` | `LOSE_SITE_AND_THEN_POWER`, `DRAIN_DEAD_NODE`, `ADD_NODE`, `KILL_NODE` | 9 | 290,623 |
| `pairs` | `LOSE_SITE_AND_THEN_POWER`, `LOSE_HOST`, `EMPTY_DISK`, `KILL_SITE` | 9 | 333,317 |
| `five_sites`, `--megabytes 40` | `EMPTY_DISK`, `LOSE_HOST`, `KILL_NODE`, `REPLACE_NODE` | 8 | 375,048 |

The simulator still catches the three planted bugs about leases, by seed 60, and `DRAINED_TOO_SOON` at seed 135 with `--reshaping`.

## Tests that looked up a leader too soon

`crash.test` timed out once, 0.2 s after a shard went back to its restarted host. It had asked who led just before, and watched that node. A clean status says that any node may
stop, and not that leaders have stopped moving: they return over 10 to 15 s. The tests that need a fixed leader after a restart now wait until each shard is with its first member.
