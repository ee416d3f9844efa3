# What a deleted database leaves behind

**Problem.** After 141,000 creates and deletes, a host's heap and tables were still growing, and a group's usage took 456 ms with no database left.
Each deleted database kept a record for 10,000 hours, and every usage call read them all. At 3,000 deletes a second, a day adds 260 million.

| Option | Verdict |
|---|---|
| Keep them for fewer hours | Reasoned only. One hour is still 11 million, and an account that deletes few would lose what it had. |
| Fold each into its group at the delete | Reasoned only. Nobody could bill a deleted database any more. |
| Keep each account's latest 1,000 in a shard, and fold the rest | Chosen. Only an account that deletes that many loses anything, and no sum changes. |

A fold adds a database's changes, hour by hour, to its group's record and its account's. So a period's sum needs one scan of hours, whatever was deleted.
The leader searches off the loop and logs what it found. A replica applies an item only if the record is still as it was read.

The first draft told only the edge that something had been folded. The list then no longer added up to its sum, with no sign of why, so it now has `folded`.

## Measured

One run of the outside checker's churn: three sites on three cores of a busy machine, with 48 clients that each create, write, delete and query.

| Lifecycles | Host's live heap, MiB | Host's tables, MiB | Sequencer's live heap, MiB | A group's usage under that load, ms |
|---|---|---|---|---|
| 8,551 | 26 | 5 | 17 | 353 |
| 59,123 | 38 | 12 | 18 | 97 |
| 157,229 | 58 | 16 | 18 | 99 |
| 238,478 | 76 | 27 | 18 | 124 |
| 313,120 | 89 | 31 | 18 | 83 |
| The same, at rest | 88 | 31 | 18 | 18 |

The time of the call no longer follows the number of deletes. The heap and the tables had not levelled off by the end of that run:

- By the class histogram, the heap's growth is the edge's caches. That of URLs and tokens had 86,514 of its 131,072 entries, and that of routes stops at 200,000.
- The tables also hold the audit list, which has two entries for each lifecycle and stops at 128 MiB for each ledger shard.

A count of one host's keys after about 13,000 lifecycles agrees. The audit list had 4.7 MB of the shards' 5.7 MB before compression, and four shards had kept 4,540 deleted databases.
Of 26,586 writes, 17,346 were folded, and the group's sum equalled the organization's.

## Levelling the heap

The edge's cache of URLs and tokens kept deleted databases until it was full, and they then pushed live ones out.
Each build ran once, as three sites on five cores of a busy machine, under `flotilla bench --rate 20 --databases 300 --own-schemas 0.5 --lifecycles 550`. The first had 500 a second.

| A host's live heap in MiB, after about this many lifecycles | 45,000 | 95,000 | 145,000 | 195,000 | 245,000 |
|---|---|---|---|---|---|
| Before | 87 | 106 | 127 | | |
| An entry goes when it gets 404 | 81 | 89 | 93 | 103 | |
| **And when its edge deletes the database** | 79 | 95 | 99 | 102 | 98 |

The second row still gained 7,000 entries for every 100,000 lifecycles, where the 404 went to another edge. In the third, the count of database tokens stayed at about 2,000.
An edge that sees neither the delete nor a 404 still keeps its entry, within the cache's 100 MiB.

| In the last run | 45,000 | 95,000 | 145,000 | 195,000 | 245,000 |
|---|---|---|---|---|---|
| A control node's live heap, MiB | 18 | 18 | 18 | 19 | 19 |
| Its tables, MiB | 4 | 19 | 33 | 6 | 21 |
| A host's tables, MiB | 25 | 33 | 43 | 50 | 53 |
| A group's usage under that load, the best of three calls, ms | 46 | 54 | 37 | 38 | 48 |

A host's tables had not levelled by then. The audit list grows until each ledger shard has 128 MiB of it, and no run was that long.
The last two runs were stopped before their check of the answers. In the first, all 302,374 writes were in usage.

## What stays in the tables

`ChurnTest` has a simulated fleet create, write, read, branch and delete databases, and then counts every node's keys by their tags. With a shard keeping one deleted database of an account, each count was the very same after 300 deletes and after 1,500.
So we found no leak, and changed nothing. These are the kinds that deleted databases leave.

| Kind | Its bound |
|---|---|
| Pages, history, receipts, the record and its name | They go within seconds. |
| The catalog's entries | They go after 30 s, but for half as many as there are live databases. One with an idempotency key stays for a day. |
| The database's usage, tag `f` | An account's latest 1,000 in each shard, and a million in all there, plus a quarter between two passes. One that has moved is not folded, and stays for 10,000 hours. |
| Folded usage, tag `g` | One key for each group and hour |
| The audit list, tag `a` | 128 MiB in each ledger shard. The test's calls pass it by, and `AuditBlocksTest` holds the bound of a ring. |

The audit list explains the rise above. A lifecycle adds about 360 bytes to it, so the three ledger shards of a host fill only after 1.1 million, and that run ended at 244,000.

Counting keys says nothing of RocksDB's tombstones. So a program wrote 4 million lifecycles' keys to real tables, with their deletes, stays and blocks of the audit list. Its values were made up, and compressed to a third.

| Lifecycles, in millions | 0.5 | 1 | 1.5 | 2 | 2.5 | 3 | 3.5 | 4 |
|---|---|---|---|---|---|---|---|---|
| The most MiB of tables since the last column | 68 | 134 | 156 | 153 | 153 | 156 | 153 | 156 |

**No real cluster has been run as far as that plateau.**

## A run that measured the wrong thing

On a quiet machine of 32 cores, three sites were offered 4,000 lifecycles a second. That is past their capacity: creates waited 9 s, many deletes failed,
and the heap of 500 MiB ended with 277,000 objects in it. So the run says nothing about growth. The group's sum and the organization's were both 1,208,710 writes at its end, with 989,438 of them folded.
The generator counted two wrong answers among 940,095 lifecycles, and the script had cut off the lines that name them. It counts any unexpected status as one. Two overloads of 40 s on three cores had none.
The same command gave two again, and both were one create's 409. The fault was the generator's: it named a database by the nanosecond at which it was due, and its seed draws two arrivals of one thread in the same nanosecond.
