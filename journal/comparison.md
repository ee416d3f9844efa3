# An honest comparison

## The problem

The README said that Flotilla's p99 was 25 ms and PostgreSQL's 79. Both came from a closed loop of 256 clients, in which PostgreSQL's
clients queued in the harness for 64 blocking connections. Its median was 0.35 ms, which should have given it away. An open loop at about 20,000
queries a second showed the opposite: 2 ms for PostgreSQL, and 33 to 81 for Flotilla.

| Also wrong | Whom it flattered | Now |
|---|---|---|
| A warm-up of 45 s put the measure inside PostgreSQL's autovacuum | Flotilla | Autovacuum and checkpoints are off, which flatters PostgreSQL a little |
| Every query entered at its database's leader | Flotilla | 20% enter at another site |
| All databases had one schema | Whatever shares connections or statements | A second variant, in which every second database has its own |
| The client ran on any core, the servers' too | Unknown | It has 8 of its own |
| Only processes that lived through the whole measure were counted | Whatever forks | Whole trees, with the children that have ended |
| Zipf's tail met its first write during the measure | Whatever does not prepare | The warm-up writes to each database |

## How PostgreSQL's clients connect

No client may wait in the harness, and the JDBC driver cannot pipeline, so the harness speaks the wire protocol itself. Tenants are dealt out to groups of
connections. These are single runs, of two measures each, with 10,000 databases on 4 cores of a machine with a load average of 11 to 51.

| Groups | Connections in each | When all are busy | CPU µs, 256 clients | 32 clients |
|---|---|---|---|---|
| 64 | 1 | Wait in the harness, as before | 83 to 84 | 80 to 83 |
| 64 | As many as needed | | 136 to 146 | 86 to 95 |
| 16 | As many as needed | | 147 to 157 | 96 to 110 |
| 64 | 4 | Pipeline | 86 to 93 | 85 to 87 |
| **256** | 1 | Pipeline | 82 to 85 | 76 to 82 |
| 64 | 1 | Pipeline | 61 to 66 | 67 to 69 |
| **16** | 1 | Pipeline | 48 to 51 | 53 |
| 16 | 1 | Wait in the harness | 50 to 58 | 51 to 54 |
| 8 | 1 | Pipeline | 40 to 46 | 45 to 50 |

So PostgreSQL's cost is anything from 40 to 157 µs, and the harness chooses. The obvious fix, a connection for each query in flight, is among the dearest,
and would have put Flotilla well ahead with no change to it. The first guess was that pipelining made the cheap rows cheap, but 16 connections are nearly
as cheap without it. It is mostly the number of backends.

Two are kept. `postgresql` has 256 connections, as many as Flotilla has clients, and costs what the old harness measured. `pg-tuned` has 16, which gave the most
queries a second; 8 cost less, but left cores idle. A claim about "the best peer" has to name both.

Pipelining did not shorten the closed loop's p99, which is still 55 to 68 ms: the clients gather behind the hottest tenant's backend, in its socket now. Only the open loop's waits mean anything.

## The client

Six Netty loops write requests as bytes, and parse every answer with Netty's decoder and Jackson. On a shared machine they drove a prototype of the data path at 128,000
queries a second, where its own client reaches about as many, and PostgreSQL's hot reads at 187,000.

In that run the open loop at 90,000 a second collapsed, with waits of seconds, and closed loops stayed slow after it. The client's heap was free to grow, and touching new memory is slow in a virtual
machine, so the heap is now fixed and touched at the start. That cause is not proved: other work shared the cores. The figures below were taken before the change, with a heap of 2 to 8 GiB.

A fixed warm-up is too short for one build or wasted on another. It now ends when the compiler threads take under 2% of a system's CPU over 2 s. For f6cb6e1 that took 30 to 44 s, and for the prototype 6 to 8.

## Where f6cb6e1 stands

```sh
bin/compare --databases 10000 --seconds 4 --warm-up 44 --open 0.7 --hot --schemas shared,mixed \
  --systems old=../f6cb6e1,postgresql,pg-tuned,workerd
```

The harness is that of 1377589, on an idle virtual machine of 32 AMD EPYC cores. Medians and ranges of three alternating runs; workerd ran twice, and `pg-tuned` only with one schema.

| | f6cb6e1 | PostgreSQL | Tuned | workerd |
|---|---|---|---|---|
| Queries a second, 256 clients | 36,267 (29,430 to 40,691) | 42,682 (40,866 to 45,554) | 55,875 (54,008 to 58,613) | 10,045; 11,671 |
| Mixed | 38,616 (36,205 to 40,382) | 44,043 (36,429 to 45,035) | | 9,657; 9,452 |
| CPU µs, 256 clients | 99 (89 to 122) | 84 (78 to 88) | 57 (54 to 59) | 304; 261 |
| Mixed | 93 (90 to 99) | 82 (78 to 97) | | 295; 320 |
| Queries a second, 32 clients | 19,762 (18,853 to 24,943) | 43,529 (40,351 to 44,033) | 51,064 (50,315 to 53,402) | 7,997; 10,858 |
| CPU µs, 32 clients | 177 (138 to 181) | 81 (79 to 87) | 61 (59 to 61) | 360; 274 |
| Mixed | 152 (138 to 153) | 83 (82 to 103) | | 295; 307 |
| Open loop at 70%: CPU µs | 136 (123 to 165) | 99 (91 to 99) | 69 (69 to 72) | 383; 364 |
| p99 of reads, in ms | 10 (9.6 to 17) | 2.4 (1.6 to 2.6) | 2.3 (2.0 to 2.6) | 94; 225 |
| Of writes | 14 (14 to 21) | 3.6 (2.7 to 4.5) | 3.3 (2.7 to 3.4) | 107; 240 |
| Of reads, mixed | 37 (17 to 117) | 2.0 (1.3 to 2.1) | | 190; 354 |
| Of writes, mixed | 50 (27 to 133) | 3.4 (2.3 to 4.7) | | 203; 348 |
| One hot database: reads a second | 32,607 (31,559 to 34,389) | 113,107 (87,189 to 123,244) | 136,182 (134,784 to 155,209) | 3,891; 4,927 |
| Writes a second | 9,263 (8,429 to 10,281) | 18,047 (16,387 to 18,539) | 17,816 (16,277 to 18,107) | 1,845; 1,727 |
| Creates a second, cold | 573 (514 to 621) | 994 (967 to 1,084) | 1,136 (975 to 1,254) | 666; 566 |

## The rebuilt data path, beside PostgreSQL

By the commands of [Performance](../docs/reference/performance.md#beside-other-systems), in turn on an idle machine. Each cell has the three runs in order.

| 10,000 databases on 4 cores | Flotilla, da2eb7d2 | PostgreSQL | Tuned |
|---|---|---|---|
| Queries a second, 256 clients | 73,927; 71,038; 77,731 | 40,542; 43,810; 43,269 | 57,339; 53,951; 54,211 |
| The same, mixed | 62,914; 67,507; 66,639 | 43,940; 43,705; 44,652 | not run |
| CPU µs a query, 256 clients | 44.5; 46.9; 42.6 | 87.5; 81.3; 81.8 | 55.8; 59.6; 58.8 |
| The same, mixed | 51.6; 47.7; 48.0 | 81.6; 81.8; 80.2 | not run |
| Queries a second, 32 clients | 39,215; 38,233; 48,612 | 36,770; 42,190; 41,223 | 52,804; 46,304; 48,965 |
| CPU µs a query, 32 clients | 77.9; 85.2; 63.8 | 94.7; 83.7; 85.1 | 59.4; 67.7; 64.4 |
| The same, mixed | 76.7; 74.3; 71.1 | 90.6; 82.3; 90.9 | not run |
| Open loop at 70% of its own peak: queries a second | 51,748; 49,757; 54,224 | 28,357; 30,822; 30,353 | 40,151; 37,674; 37,798 |
| p50 of reads, in ms | 1.62; 0.76; 1.11 | 0.33; 0.33; 0.34 | 0.3; 0.28; 0.3 |
| p99 of reads | 54.53; 11.4; 18.87 | 1.96; 2.08; 2.85 | 2.36; 1.63; 1.97 |
| p99 of writes | 60.56; 17.83; 26.21 | 3.62; 3.57; 4.52 | 3.15; 2.31; 2.75 |
| p99 of reads, mixed | 24.12; 16.06; 25.95 | 1.98; 2.29; 1.93 | not run |
| p99 of writes, mixed | 31.85; 23.2; 33.55 | 3.29; 4.01; 3.38 | not run |
| One hot database, 64 clients: reads a second | 55,438; 57,927; 55,475 | 116,163; 107,938; 107,390 | not run |
| Writes a second | 19,275; 21,736; 22,229 | 16,896; 18,219; 17,790 | not run |
| Creates a second, from a cold start | 562; 607; 674 | 813; 1,007; 1,028 | 1,203; 958; 1,064 |
| 5,000 more once warm, each with its own schema | 1,328; 1,607; 1,763 | 942; 943; 984 | not run |

- A query costs less than half of what it did with 256 clients, but still 0.54 to 0.59 of PostgreSQL's, and 0.76 of the tuned one's. With 32 clients the tuned one is cheaper.
- The open loop's p99 is no shorter than f6cb6e1's was, at about twice the rate. PostgreSQL's is a tenth of it, at 58% of the rate. The two were not run at one rate.
  Flotilla's measures lasted 10 s and PostgreSQL's 6, so ours had more chance to meet a pause.
- The first quiet 2 s ended the warm-up, after 40, 16 and 26 s. The compilers may have woken again later.
- Hot reads cost 29 to 31 µs against PostgreSQL's 34 to 37, but use 1.7 of the 4 cores.

## The rebuilt data path, under `flotilla bench`

Commit 6400716c alternated with f6cb6e1, by the commands of [Performance](../docs/reference/performance.md#the-main-job). Each cell has the three runs in order.
The virtual cores waited 10, 28 and 29 s for their host's in the new runs, and 4, 26 and 3 s in the old ones.

| Waits in ms | 6400716c | f6cb6e1 |
|---|---|---|
| Peak | 69,341; 64,830; 65,501 | 47,198; 46,961; 48,213 |
| At 70%: read p99 | 7.0; 12.8; 10.6 | 13.5; 17.6; 15.3 |
| Read p99.9 | 40; 36; 36 | 37; 48; 45 |
| Write p99 | 14.1; 26.1; 22.0 | 18.7; 25.2; 21.2 |
| Create to first answer, p99 | 48; 82; 61 | 61; 59; 56 |
| At twice: goodput | 102,621; 97,412; 98,097 | 57,097; 57,150; 62,269 |
| A refusal, p50 | 227; 362; 429 | 8.7; 7.6; 3.7 |
| Reads refused | 238,594; 217,060; 227,050 | 330,939; 327,012; 301,648 |
| Writes refused | 85,789; 76,784; 81,505 | 36,497; 36,104; 33,540 |
| At 11,000 a second: CPU µs | 266; 264; 317 | 409; 431; 391 |
| Empty creates a second | 10,070; 11,523; 10,727 | 12,897; 12,318; 12,102 |
| From a template | 7,988; 8,637; 8,668 | 7,631; 7,607; 8,579 |
| Scan of 513 MB, in seconds | 1.01; 1.04; 0.91 | 3.46; 3.58; 4.47 |
| Over the shell's | 3.2; 4.5; 3.9 | 14; 14; 17 |

The first new run went on to an idle cluster, whose three site nodes took 3.8 to 4.5% of a core from 12 to 18 s after their start. It then reached its time limit
in a measure of one core.

Goodput in the flood is half as much again as the "peak", so 256 waiting clients do not fill the new nodes. Empty creates are slower than before, and
so are refusals. Neither was profiled.

At 4d027f20, from 28 to 38 s after the start, idle site nodes took 6.7, 4.7 and 5.1% of a core; 4.4, 5.0 and 5.0%; and 4.6, 4.7 and 4.9%.

One run of `bench wakes` at da2eb7d2 failed to measure what it is for. With `--object-memory 134217728`, which used to keep 4,500 of 10,000 databases open, all of them
now stayed open. At 35,000 queries a second, a read after 4 s of rest had a p99 of 15 ms, and of 9.8 ms in databases of 40 MB, but it woke nothing. The next run needs less memory.

## What is still weak

- A measure of 4 s catches or misses a collection or a flush, so Flotilla's p99 varies sevenfold between runs. Use longer ones for a claim.
- The mixed variant follows the shared one in the same cluster, on warmer JVMs and beside 5,000 idle databases. `--schemas mixed` runs it alone.
- The kernel's own threads, which do part of each fsync, are counted for nobody.
- workerd's clients go straight to a process, so the one with the hottest databases is nearly full at 70% of the peak.
