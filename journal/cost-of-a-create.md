# The control side of a create

## How it was measured

Three hosts with edges, three routing replicas and two control nodes, each a process of its own, on PostgreSQL. A generator made
empty databases at random times, and deleted each a second later. CPU is the scheduler's count for all threads but the compilers' and those that serve metrics, over 12 s after 48 s of load. PostgreSQL's is left out. The two versions ran side by side, once, on 32 cores
at a load average of 35 to 45, so only the ratios mean much.

| For each create and its delete | 2,000 a second: before | after | 100 a second: before | after |
|---|---|---|---|---|
| The sequencer, in µs | 273 | 221 | 1,755 | 1,339 |
| The standby | 67 | 64 | 159 | 135 |
| One routing replica | 157 | 124 | 1,110 | 813 |
| One host and edge | 299 | 238 | 1,842 | 1,625 |
| Fsyncs of a routing replica; of a host | 0.16; 0.29 | 0.07; 0.15 | 1.88; 2.55 | 0.96; 1.97 |
| Store operations | 0.23 | 0.11 | 1.91 | 1.03 |
| Garbage of the sequencer; of a routing replica, in KB | 24; 15 | 21; 13 | 63; 40 | 50; 36 |
| A create's wait, p50 and p99, in ms | 13.5; 118 | 17.6; 137 | 5.4; 11.8 | 7.1; 13.9 |

At 100 a second the figures include what an idle node spends. Idle, a routing replica's loop woke 49 times a second before and 40 after,
the sequencer's 42 and 37, and the standby's 34 and 29.

By the code, each of the five copies of the catalog makes 6 puts and 5 deletes for the pair: two entries, their places in the shard's
index, and the name twice. That has not changed.

## What we learned

We expected the puts to dominate. But the standby does the same puts in large batches for 64 µs, so most of the cost is a batch's:
a statement, a message and an fsync at each replica, a round at each shard, and waking a dozen threads with cold caches.

| Change | Effect |
|---|---|
| While calls overlap, batches start 6 ms apart and not 2. Those of deletes alone wait 18 ms for a create. | Half the batches, for 2 to 4 ms more wait. A caller who is alone waits no longer. |
| A heartbeat that only says how far the log is published is answered with no fsync. | Up to 10 fsyncs a second on each replica. |
| An entry is encoded once in each copy, and its keys are made once. | About a tenth of the garbage. |
| Idle heartbeats go every 300 ms and not 100, the standby asks every 400 ms and not 200, and the trimmer sleeps until its next entry is due. It had parsed 200 entries every second. | The fewer wakes above. |

They were measured together, so the split is by the counts alone.

## What is left

The control side still costs about 0.65 ms a pair at 2,000 a second, which alone is over the aim of 0.5 ms for a whole build. Before these changes RocksDB's writes were a third of a
replica's loop, and the sequencer's two look-ups of the name 15% of its own. Leaving deletes out of the shard's index would save 2 of the 11
changes. Feeding the third replica in batches would save its fsyncs, but each create would then wait for the slower of two.
