# Telling a starved host from a busy one

A [host with half of its CPU kept its shards](bugs/starved-host-keeps-lead.md). It should give them up, but a change of leader empties caches and ends transactions, so it must not happen where it cannot help.
The options were reasoned about, and only the last was built.

| Sign | Verdict |
|---|---|
| Queries wait, or the loop is late | An overloaded shard causes that wherever it is led, so it would circle among its members. |
| The time that the loop's thread waits for a core | The node's own threads cause that too, and an idle follower on an equally bad machine shows none. |
| What others take of the node's cores, and how often a sleeping thread wakes late | Chosen, together with waiting queries. An idle follower can measure both, so hosts that are slow alike can see it. |

A quota throttles only a busy process, so followers under the same quota look better than they are. For that reason a host rests for longer each time.
At first only the home member gave way, lest a shard circle among its members. The rests alone prevent that: in the tests, a shard that starves each of its leaders moves at most six times in its second ten minutes.

With one busy loop on its only core, a real host measured 50 to 58%. Its followers, on a machine that other tests were loading, measured between 16 and 89%.
We first demanded 80% of a follower, so no shard moved there. But a follower with 70% is still twice as good as a leader with 35%, so the rule is now a ratio.
Its floor of 55% is for nodes that share the same cores. Each of them measures only its own use once those are full, so the busiest would otherwise look best.

## A third of the CPU, at the peak

The step `slow` of `bin/load region` puts two busy processes on each of a host's five cores. On an idle machine at 32,500 queries a second, the p99 was still 1 to 10 s after 15 s, also for databases that were led elsewhere. We saw three causes in the code.

| Cause | Change |
|---|---|
| Only waits for the node's loop and the workers counted as strain, and most queries now wait for a client loop. | All loops count. |
| The share took 2 s to show, and a shard then waited 3 to 8 s. | The share is read twice a second, and waits of 400 ms count four times. |
| The host's edge kept its clients, whoever led their databases. | Its `/ready` fails from its first hand-over until it has its CPU back. Only a host that has found a better one says so, so a fleet that is slow all over keeps its edges. |

The changes were timed only together, once, on hosts of three cores at 16,000 queries a second on a busy machine. The p99 of each 5 s was 4,919, 78 and 74 ms for databases led elsewhere, of which none failed.
For the slow host's own it was 10,000, 643 and 86 ms, and 1,431 of those queries got 429. So it recovers in 5 to 10 s, and the goal of 5 s is missed. The old code was not run at that size.

The weight of a wait is now in proportion to it, from 1 at 100 ms to 10 at a second, which is a simpler rule. By arithmetic that saves up to a second, and it was not timed alone.
Before that change, a host of one core at 4,500 queries a second gave its shards up 5 to 6 s after it lost its CPU. The share takes about 2 s to show, and the waits take as long to grow.
The others' p99 cannot stay under 25 ms meanwhile, since a fifth of their queries enter at other edges than their own, the slow one among them.

## Where a slow host's seconds went

A trial build logged each reading and each heartbeat, on hosts of three cores at 20,000 queries a second.

| Seconds after the busy processes began | |
|---|---|
| 1.2 | The share has fallen to 66%, and queries wait 360 ms. |
| 2.2 to 2.9 | The shards have counted enough heartbeats. The starved loop sends one only every 200 ms, and queries now wait 1 to 2 s. |
| 2.8 to 3.8 | They have been prepared and handed over. |

So the largest part was counting, long after the case was clear. A wait now weighs by its square, with no bound, and one of a second hands every shard over at once. Under 200 ms nothing has changed.

**The step is harsher than its name on a host of several cores.** That host had 13% of its cores, and not a third. Linux gives each session one weight, and the host's is spread over all of its cores, while each busy process has its own.
By that rule a host of five cores keeps 9%. The step was left as it is.

| The slow host's databases: p99 of the first 5 s in ms, on a busy Intel machine | Before | After |
|---|---|---|
| Three cores, 20,000 a second, with the cache's profiles on both sides | 3,389 | 2,552; 1,698 |
