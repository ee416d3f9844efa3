# What a change costs the catalog

**Problem.** On 40 real sites the sequencer's loop was about full at 6,000 lifecycles a second, and every routing replica took 0.35 to 0.54 of a core at 3,000.
The aims were twice that rate, and half of a replica's cost. A *change* is a create or a delete.

**Outcome.** A replica's cost fell by half, in two runs of three. The sequencer takes 12,000 lifecycles a second on two thirds of its loop. But its peak rose only 1.5 times, and the start also kept up with 12,000 on this quicker machine.

## How it was measured

`CatalogBenchmark` runs a real control node with PostgreSQL, and one real routing replica, over TLS. The other 79 nodes of 40 sites are stand-ins that store nothing, so no look-up or heartbeat reaches the replica.
Its first lines give its arguments. A log trims what is 6 million entries old, so the map was first aged until trimming met deletes: `fill:9800000 churn:1900000 fill:2200000`.
Each run was then `12000:15 12000:20 churn:200000`, and the first step is left out below. Commit 2d6925aa and the result, fe774e9b, took turns on an idle machine of 32 cores, with each JVM sized for two. No call failed.

| With 12 million databases, each of three runs | Before | After |
|---|---|---|
| The replica at 12,000 lifecycles a second, µs a change | 50; 42; 40 | 22; 21; 29 |
| Of that, its loop | 26; 27; 26 | 12; 11; 12 |
| Of that, compaction | 13; 5; 5 | 2; 2; 8 |
| The sequencer's loop at that rate | 37; 35; 35 | 27; 26; 27 |
| The whole sequencer | 49; 52; 52 | 53; 51; 55 |
| A create's p99 there, in ms | 350; 166; 203 | 53; 52; 60 |
| The store's operations a second | 350; 420; 441 | 801; 809; 743 |
| Lifecycles a second from 4,000 callers | 16,900; 14,200; 15,400 | 22,900; 22,900; 20,600 |
| The sequencer's loop then | 26; 31; 29 | 17; 17; 19 |

The store has more operations because its trimming now keeps up at that rate. It yields to writes, and before it hardly ran. At the peak it still does not.
Twenty seconds hold few compactions. While the two maps were filled, side by side and with no sync in PostgreSQL, the longer steps gave this:

| | Before | After |
|---|---|---|
| 9.8 million creates: a second; the replica's µs | 29,200; 26 | 52,400; 18 |
| 1.9 million lifecycles, with no delete trimmed yet | 17,300; 28 | 25,300; 14 |
| 2.2 million more creates, in which each had a large compaction at another time | 31,200; 25 | 46,900; 30 |

**So creates alone became only a third cheaper for a replica.** Most of the gain is in deletes and their trimming.

## The roofline

These are estimates. A replica must decrypt and parse 130 bytes, write them once, and update one name among millions, which is about 4 µs. The sequencer must also send each entry to 17 replicas and a shard, and answer a call, which is about 6 µs of its loop.

At the start a lifecycle cost each node 12 writes of keys: two entries, their two places in the shard's list, the name twice, the vacated shard, and five deletes at trimming. Each passed the overlay, a memtable and about four compactions.
Trimming also read the name from the tables, to see whether it had been reused. Now there are six writes, and no read.

## What each step gained

Each is one run of 25 s, with 100,000 databases at 9,000 lifecycles a second. Two ran side by side, on cores of their own on a busy machine. Each row includes those above it, and all are µs a change.

| Step | The replica | Its loop | The sequencer's loop |
|---|---|---|---|
| The start | 42.5 | 26.6 | 39.0 |
| Entries keep their bytes; a hash table in the tail; tallies in place; trimming in steps of 128; a vacated shard is written once | 41.4, with 5 more of compaction | 20.2 | 35.3 |
| A shard's list in blocks | 29.7 | 17.0 | 32.2 |
| Deletes wait in memory | 22.2 | 11.3 | 32.6 |
| No search for a key that follows the last; a quicker test of the quorum | 22.1 | 11.0 | 32.2 |
| Names are read in the background; `Watermark` is a queue | 22.0 | 11.0 | 26.3 |

The fifth row is within the noise. The last moves work and saves none: the background threads then take 8 µs, so the sequencer needs its second core.
Giving PostgreSQL three arrays in place of 300 parameters took its cost from 14.2 to 11.0 µs, and the peak from 18,100 to 20,000, in one pair of runs.

## Not built

| Idea | Why not |
|---|---|
| Entries in chunks, with bitmaps of the trimmed ones | It would spare four of the six writes. But one long-lived database keeps its chunk alive, and each random delete would rewrite one. |
| Keep creates in memory too, so that a short life never reaches the store | It helps only databases that live for seconds, and every list would have to merge it. |
| A filter of all names, and a cache of new ones, on the sequencer | The same for the cache. Reading in the background also covers old names, and a read that goes to the disk. |
| Drop the shard's list, and follow `previous_in_shard` | Trimming breaks that chain, and a shard that was set back needs what lies behind the break. |
| Wider compactions | By calculation a quarter less compaction, for half as many more runs to look a name up in. |
| Four inserts in one round trip, with one sync | A sequencer that is paused in the middle would hold a lock, which no time-out ends. |

## Wrong guesses

- I first meant to drop a deleted name from the store once it was delivered. Not storing it needs no timer and no further pass, since the log can give it back at a start.
- A delete then leaves nothing under its group's key. A late sample of the scrub would have put that key back, so the repairer now goes by the name first. `CatalogLogTest` holds that.
- `CatalogFaultsTest` ran only at level 5, and so never met the new layout. It now has runs in which the level rises.

## What stands in the way

The sequencer's profile is flat. Of its loop, delivering to shards takes about a fifth, feeding the replicas a sixth, deciding a sixth, and its own log an eighth. Half again would need the sockets and their TLS on another thread.
A replica's loop is a third trimming, most of it to read old entries again, and a sixth the overlay's searches for names.
