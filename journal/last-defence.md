# A last defence that goes by measured memory

**Problem.** One tenant could end a node in seven ways, each by a holder that claimed less than it kept. Two earlier rounds had mended such cases one by one. So a node needed a defence that trusts no count. The [manual](../docs/internals/memory.md#the-last-defence) has its rules.

Figures are from single runs on four cores of a busy machine, with a budget of 4 GiB. The floods ran before the pools were mended, so that the defence stood alone.

## Whom to blame

| Design | Outcome |
|---|---|
| Whoever has lately allocated most | In the study's trial, a busy neighbour got 1,068 refusals while the hoarder went on. It is now only the second choice. |
| **Tabs: what was allocated for holders that have not ended** | Chosen. The same neighbour lost none of 14,367 reads. |
| A weak reference to each sampled holder, so that a collection shows what lives | Set aside on paper. Every survivor of a pause is promoted here, and G1 then treats the reference as strong. So each large answer would be promoted too. |
| JVMTI's sampled allocations, tagged by tenant | Set aside on paper. It would show exactly who retains what. But its callback would be an upcall at any allocation, and one that overflows the stack ends the process. |
| A tab for each awake database | Set aside on paper. The tabs of 80,000 honest ones would outweigh any hoarder. Idle databases are put to sleep instead, which refuses nobody: 1,200 branches that each kept 2 MB then all got their writes. |

A socket that never rests would run up its tab for ever. So each answer takes off one share, of as many as the socket has things open.
Tabs are posted in steps of 32 KiB, each with an offset of its own, so most queries write to nothing shared and small holders still add up.

## What failed

| Try | What happened | Now |
|---|---|---|
| Bar an account only if most of its busy databases are heavy | Of 2,000 databases that each wrote 900 KB, only 328 had run when the alarm came, and the others looked like quiet siblings. Eight rounds barred ever more of them, and the host died. | Any request of such an account is refused as soon as it is heavy, on its worker. |
| Do that only from 16 heavy databases | With the same load from 40 accounts, each had eight. Two hosts died. | It holds from two. |
| Collect at every alarm | Ten full collections in 7 s held up the loop that was storing the commits. 782 writes got 504, and a neighbour waited 15 s. | No collection is forced while those who are barred still hold much. That run then had no 504. |
| Let a barred turn drop its commits, and leave its connection to the loop | SQLite's memory rose from 273 to 353 MiB in 0.3 s, under a quarter of the budget. | The worker gives the connection back. |
| Call the cause unknown whenever the blamed were barred already | A tester held SQLite's memory in requests that could not be shed, and a neighbour with tiny calls was barred for its share of the *heap's* allocation. | A cause is known while the blamed hold most of the area. Only tabs count for SQLite. |
| Count only what a connection's own loop allocates | A tester's slow pulls kept plans that had come from another node, and the edge died with nobody to blame. | A streamed answer says what it keeps, and peers' answers count as work. At the last, the largest tabs are blamed, however small. |
| Add Netty's count of direct memory to the JDK's | Both counted the same buffers. A tester's honest pulls were barred at 35% of the limit, and stayed so, since Netty keeps free buffers. | Only the JDK's count is read, and it renews no bar. |

Each thread adds its part of SQLite's total in steps. We first forgot that threads end, which would have let the total drift.

## The defence alone

No neighbour's call failed in these. The seconds are its slowest read.

| Flood | Outcome |
|---|---|
| 2,000 writes of 900 KB, from one account and from 40 | Held, and every answer was true; 2.9 and 1.7 s. The neighbour's writes took up to 10 and 6 s. |
| Answers on slow links | Held, with two collections every 6 s; 1.3 s |
| Waiting transactions | 1,575 MiB resident, and not 6,169 |
| Idle streams; user tokens; cursors | Held; 1.5, 1.2 and 1.5 s |
| Long names in awake databases | Held, and no write was refused; 0.1 s |

So a forced collection misses the goal of 1 s. It is the pools that keep floods from coming so far.

## Honest loads

Three hosts had a core and 4 GiB each, beside the mended pools. Each load ended far past its peak. Nobody was barred in any.

| `bin/load` | Most in the old generation, of 1,536 MiB | Alarms | Most resident, in MiB |
|---|---|---|---|
| `wide`, up to 12,000 a second | 1,059 | 0 | 3,389 |
| `wide` at 25,000, with one host left a third of its core for 30 s | 1,092 | 0 | 3,449 |
| `sized` with 350 databases, twice | 1,180 and 1,111 | One on each of two hosts; then none | 2,553 |
| `full` with 200 databases | 1,101 | 0 | 2,679 |
| `region` on one core a host | 498 | 0 | 2,221 |

Those two alarms found only garbage, and each cost a full collection. So a heap that no tab explains, and that grows slowly, is now left alone up to 85%, and not 78%. The loads were not run again.

The second row is also our check of a [starved host's memory](busiest-region.md), which had doubled within a budget of 18 GiB. Here overload and starvation added about 450 MiB to what a host held at 5,000 a second, and stayed within the budget. A heap never shrinks, so that doubling was probably a heap that grew to its share.

## Cost

A loop that does what one query does to its two tabs took 320 to 470 ns more than without them, in four alternating pairs. A query of `bin/load` takes over 200 µs. We did not compare whole loads with and without it, since the machine was too busy to show 2%.
