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

## What is still weak

- A measure of 4 s catches or misses a collection or a flush, so Flotilla's p99 varies sevenfold between runs. Use longer ones for a claim.
- The mixed variant follows the shared one in the same cluster, on warmer JVMs and beside 5,000 idle databases. `--schemas mixed` runs it alone.
- The kernel's own threads, which do part of each fsync, are counted for nobody.
- workerd's clients go straight to a process, so the one with the hottest databases is nearly full at 70% of the peak.
