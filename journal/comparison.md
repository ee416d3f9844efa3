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

By the commands of [the earlier figures](figures-of-earlier-releases.md#beside-other-systems), in turn on an idle machine, but with `--seconds 10 --warm-up 80` for Flotilla
and `--seconds 6 --warm-up 6` for PostgreSQL. Each cell has the three runs in order.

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

Commit 6400716c alternated with f6cb6e1, by the commands of [the earlier figures](figures-of-earlier-releases.md#the-main-job), but with `--seconds 10` for `overload`, whose own span
gave the waits at 70%, and `--warm-up 5 --seconds 8` at 11,000 a second. Each cell has the three runs in order.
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

One run of 7fd0bf79, on a machine that also ran another cluster, peaked at 45,385. At twice that, goodput was 123%, and a refusal waited 1.4 ms at the median and 439 at the p99.

At 4d027f20, from 28 to 38 s after the start, idle site nodes took 6.7, 4.7 and 5.1% of a core; 4.4, 5.0 and 5.0%; and 4.6, 4.7 and 4.9%.

One run of `bench wakes` at da2eb7d2 failed to measure what it is for. With `--object-memory 134217728`, which used to keep 4,500 of 10,000 databases open, all of them
now stayed open. At 35,000 queries a second, a read after 4 s of rest had a p99 of 15 ms, and of 9.8 ms in databases of 40 MB, but it woke nothing. The next run needs less memory.

## 5fd3ab03 beside PostgreSQL

By the first two commands of [the earlier figures](figures-of-earlier-releases.md#beside-other-systems), in turn on an idle machine, whose virtual cores waited under 1 s a run. Each cell has the three runs in order.

| 10,000 databases on 4 cores | Flotilla, 5fd3ab03 | PostgreSQL |
|---|---|---|
| Queries a second, 256 clients | 72,405; 63,309; 64,401 | 44,807; 47,989; 43,246 |
| The same, mixed | 59,939; 63,624; 58,955 | 44,974; 47,847; 38,467 |
| CPU µs a query, 256 clients | 45.8; 51.9; 51.6 | 78.7; 72.5; 82.8 |
| The same, mixed | 54.7; 50.3; 54.8 | 79.0; 74.0; 92.7 |
| Queries a second, 32 clients | 41,304; 38,697; 36,635 | 46,694; 44,978; 40,102 |
| The same, mixed | 40,502; 45,598; 34,246 | 42,484; 43,495; 40,545 |
| CPU µs a query, 32 clients | 75.7; 81.7; 85.6 | 75.3; 77.6; 86.9 |
| The same, mixed | 75.4; 66.8; 91.5 | 83.1; 80.4; 87.8 |
| Open loop at 70% of its own peak: queries a second | 50,656; 44,356; 45,194 | 32,610; 33,444; 30,414 |
| The same, mixed | 41,914; 44,557; 41,295 | 31,407; 33,458; 28,401 |
| CPU µs a query there | 64.4; 71.6; 70.5 | 89.1; 92.0; 91.8 |
| p50 of reads, in ms | 1.04; 0.86; 1.13 | 0.31; 0.32; 0.31 |
| p50 of writes | 4.13; 3.49; 4.36 | 1.03; 1.11; 0.97 |
| p99 of reads | 19.14; 8.36; 33.42 | 2.46; 2.70; 1.47 |
| p99 of writes | 27.26; 15.01; 41.68 | 4.29; 4.26; 2.65 |
| p99 of reads, mixed | 22.54; 10.09; 10.81 | 1.70; 1.89; 1.34 |
| p99 of writes, mixed | 28.97; 17.30; 18.09 | 2.97; 3.01; 2.77 |
| One hot database, 64 clients: reads a second | 56,755; 48,285; 51,977 | 103,485; 115,020; 119,297 |
| CPU µs a read | 29.4; 34.0; 32.0 | 38.1; 34.4; 33.5 |
| Writes a second | 20,833; 19,728; 19,751 | 20,084; 17,859; 15,430 |
| CPU µs a write | 92.1; 102.6; 92.7 | 144.0; 163.7; 193.7 |
| Creates a second, from a cold start | 892; 1,263; 1,182 | 1,130; 1,060; 1,072 |
| 5,000 more once warm, each with its own schema | 1,497; 1,543; 1,548 | 1,094; 991; 994 |

- **This is worse than da2eb7d2.** With 256 clients a query costs 0.66 of PostgreSQL's, where it cost 0.54, and with 32 it costs more than PostgreSQL's. Flotilla's median rose from 44 to 52 µs while PostgreSQL's
  fell from 82 to 79. The two commits did not alternate, their ranges overlap a little, and the measures were shorter here. The cause was not looked for.
- Creates from a cold start are about twice as fast as they were.
- A read's p99 in the open loop is no better, and still varies fourfold.

## 5fd3ab03 under `flotilla bench`

By the commands of [the earlier figures](figures-of-earlier-releases.md#the-main-job). 3d9d716a alternated with f6cb6e1. 5fd3ab03 ran later on another machine of that kind, between the rounds of the comparison above.
3d9d716a had two client loops a node and one spare core for a scan, and 5fd3ab03 has three and two. Each cell has the three runs in order.

| Waits in ms | 5fd3ab03 | 3d9d716a | f6cb6e1 |
|---|---|---|---|
| Peak, queries a second | 94,081; 80,519; 99,398 | 86,136; 93,298; 103,597 | 46,426; 52,996; 41,986 |
| At 70% of its own peak, after a warm-up: CPU µs a query | 137; 153; 139 | 144; 131; 120 | 248; 242; 279 |
| Read, p50 | 0.44; 0.44; 0.50 | 0.69; 0.61; 0.62 | 1.44; 2.76; 1.88 |
| Read, p99 | 6.1; 7.8; 14.3 | 8.2; 7.7; 7.5 | 7.9; 13.9; 10.2 |
| Write, p50 | 4.01; 4.19; 5.88 | 4.79; 4.12; 4.08 | 3.93; 6.84; 5.04 |
| Write, p99 | 12.6; 15.6; 31.1 | 16.1; 16.2; 15.8 | 11.7; 20.8; 15.6 |
| Create to first answer, p99 | 41.7; 51.1; 89.5 | 51.8; 52.8; 59.3 | 39.0; 59.6; 45.8 |
| The same load with no warm-up, in `overload`: read, p99 | 9.8; 13.9; 25.4 | 9.8; 8.7; 15.5 | 13.3; 15.9; 16.9 |
| Write, p99 | 16.4; 25.9; 46.0 | 18.7; 16.4; 26.8 | 18.9; 23.0; 23.8 |
| Create to first answer, p99 | 44.0; 79.4; 136.4 | not recorded | not recorded |
| At 11,000 a second, with no creates: CPU µs a query | 252; 288; 251 | 297; 250; 235 | 396; 424; 446 |
| Read, p99 | 2.1; 2.9; 2.1 | 2.6; 2.3; 2.1 | 4.0; 4.4; 4.3 |
| Write, p99 | 4.9; 6.2; 5.3 | 5.9; 5.3; 4.9 | 7.2; 7.3; 7.3 |
| At twice the peak: right answers a second | 98,938; 98,042; 106,852 | 61,998; 75,832; 73,511 | 59,247; 63,501; 50,779 |
| Reads refused, % | 46.2; 38.5; 45.3 | not recorded | not recorded |
| Writes refused, % | 46.1; 38.5; 45.5 | not recorded | not recorded |
| Creates or their first queries refused, % | 55.6; 45.1; 59.1 | not recorded | not recorded |
| A refusal, p50 | 16.85; 6.0; 22.29 | 772; 72; 596 | 3.1; 6.3; 3.4 |
| A refusal, p99 | 529; 676; 567 | 2,331; 1,121; 2,253 | 624; 727; 713 |
| An answer, p50 | 50.85; 29.09; 49.12 | not recorded | not recorded |
| An answer, p99 | 525; 621; 618 | not recorded | not recorded |
| A small account's reads, p99 | 60.9; 58.6; 56.9 | not recorded | not recorded |
| Scan of 513 MB in seconds, median of five | 0.510; 0.508; 0.510 | 0.51; 0.59; 0.65 | 2.20; 3.43; 4.22 |
| The first of the five | 0.99; 1.07; 1.12 | not recorded | not recorded |
| The shell's, median of three | 0.206; 0.196; 0.250 | about 0.22 | about 0.22 |
| Seconds that the virtual cores waited for their host's | 25; 143; 12 | 64; 45; 8 | 5; 3; 16 |

- With the third loop, goodput at twice the peak is 105 to 122% of it, where it was 71 to 81%. A refusal still waits five times as long as f6cb6e1's.
- The run with the lowest peak is the one whose cores waited 143 s. The worst p99s are in the third, whose cores waited least, so the host does not explain them.
- With two spare cores a scan took 0.51 s, which is the best of the runs with one. That shows no clear gain.

### Wakes

Each round of 5fd3ab03 ended with [`bench wakes`](figures-of-earlier-releases.md#sleeping-databases) on a new cluster. About 6,020 reads of small databases were timed in each, and none failed.

| Waits in ms | The three runs |
|---|---|
| Databases awake | 8,190; 8,190; 8,190 |
| Wakes a second, by the hosts' count | 1,032; 1,034; 1,038 |
| Read of a small database after 4 s of rest, p50 | 1.64; 1.56; 1.86 |
| The same, p99 | 7.7; 7.6; 12.8 |
| Of one of 40 MB, p50 | 3.08; 2.31; 3.04 |
| The same, the longest of about 38 | 6.6; 4.8; 4.4 |
| Other reads, p50 | 0.80; 0.77; 0.87 |
| The same, p99 | 6.7; 6.4; 10.1 |

Databases do sleep with 32 MiB, but after about 8 s, and `--idle` was 4. The next run needs a longer `--idle` or less memory, more large databases, and 70% of the peak.

### A million databases

Two separate runs of [`bin/compare`](figures-of-earlier-releases.md#a-million-databases) on a noisy, shared machine of 8 cores. A cell has every measure of 15 s. The second run measured 400,000 first.

| Queries a second | b0c96e48 | bc2504cd with the change of dbcb4cb7 |
|---|---|---|
| 10,000 active | 86,050; 73,393; 62,234 | 48,659; 46,179; 58,032; 56,306; 57,676; 54,865 |
| 400,000 active | 41,192; 41,638; 33,254; 35,393; 37,725 | 28,521; 30,862; 31,091; 23,888; 26,971; 30,644 |

## 067f68e9 and e2f10575 beside PostgreSQL

```sh
bin/compare --systems flotilla,postgresql --databases 10000 --schemas mixed --open 0.7 --seconds 6 --warm-up 70
```

A cell has the median of three runs, and their range.

| 10,000 databases with mixed schemas, on 4 cores | Commit | Flotilla | PostgreSQL |
|---|---|---|---|
| CPU µs a query, 256 clients | e2f10575 | 75 (62 to 77) | 108 (80 to 125) |
| With 32 clients | e2f10575 | 111 (109 to 134) | 124 (85 to 131) |
| Queries a second, 256 clients | 067f68e9 | 38,865 (38,657 to 39,740) | 43,656 (41,996 to 44,035) |
| With 32 clients | 067f68e9 | 21,567 (21,407 to 24,567) | 37,629 (37,574 to 38,279) |
| Open loop at 70% of its own peak: p50 of reads, in ms | 067f68e9 | 1.8 (1.8 to 2.4) | 0.34 (0.30 to 0.37) |
| p99 of reads | 067f68e9 | 12 (11 to 14) | 2.2 (1.6 to 3.3) |
| p99 of writes | 067f68e9 | 14 (13 to 21) | 3.7 (3.1 to 5.2) |
| Creates a second, from a cold start | 067f68e9 | 826 (705 to 829) | 1,064 (1,030 to 1,083) |

At e2f10575, [the systems ran at the same time](fewer-packets.md#a-sync-thread-that-waits-for-the-loop), each with 4 cores for its client and 45 s of warm-up.
The build was really c211c120's, with its threads' scheduling set back by hand to that of e2f10575.
Two of the three runs lost CPU time to the machine's host, which hurt PostgreSQL more. So compare the lowest figures, which are from the third.
At 067f68e9 the two ran in turn, with the command above, while three other clusters shared the disk.
In that third run of e2f10575, a query took 0.78 of PostgreSQL's CPU with 256 clients, and 1.28 with 32.

## fea6e48c beside PostgreSQL

```sh
bin/flotilla warm
bin/compare --systems SYSTEM --databases 10000 --schemas mixed --clients 256,32,32 --open 0.7 --seconds 6 --warm-up 60
```

`postgresql` and `flotilla` took turns, in that order, alone on a virtual machine with 32 AMD EPYC cores. Its cores waited under 0.2 s a run for their host's.
Every answer was checked, and none was wrong. Each cell has the three runs in order.

| 10,000 databases with mixed schemas, on 4 cores | Flotilla | PostgreSQL | Ratio |
|---|---|---|---|
| CPU µs a query, 256 clients | 60.2; 64.6; 67.9 | 92.9; 75.0; 80.3 | 0.65; 0.86; 0.85 |
| With 32 clients, first measure | 102.6; 93.9; 99.6 | 87.6; 78.3; 81.2 | 1.17; 1.20; 1.23 |
| Second measure | 99.0; 87.6; 86.1 | 85.5; 72.1; 79.9 | 1.16; 1.21; 1.08 |
| Queries a second, 256 clients | 52,757; 50,616; 47,997 | 38,337; 47,273; 44,428 | |
| With 32 clients, first measure | 29,948; 32,799; 30,643 | 40,239; 45,061; 43,432 | |
| Second measure | 31,311; 34,776; 35,486 | 41,482; 48,447; 44,520 | |
| Open loop at 70% of its own peak: queries a second | 36,800; 35,406; 33,634 | 29,201; 33,889; 31,065 | |
| CPU µs a query there | 84.3; 87.9; 89.7 | 89.1; 84.5; 91.0 | |
| p50 of reads, in ms | 1.08; 0.93; 0.74 | 0.28; 0.28; 0.30 | |
| p50 of writes | 2.82; 2.57; 2.23 | 0.82; 0.92; 0.97 | |
| p99 of reads | 19.53; 6.95; 3.80 | 1.38; 1.74; 1.59 | |
| p99 of writes | 23.33; 9.24; 6.29 | 2.59; 2.79; 2.77 | |
| Creates a second, from a cold start | 1,080; 1,236; 1,150 | 826; 1,085; 1,126 | |
| Seconds of warm-up | 56; 44; 50 | 2 | |

- **Both targets are missed.** With 256 clients the median ratio is 0.85, against a target of 0.55. With 32 it is 1.16 against 1.1, which one run met. [The profile](rare-and-cold.md#the-profile-beside-the-roofline) of an earlier commit shows where the CPU goes.
- We chose before the runs to divide pair by pair, and to count the second measure with 32 clients. Dividing the medians would give 0.80 and 1.10.
- With 256 clients a query costs more than the 50 to 55 µs of 5fd3ab03. The two commits did not take turns.
- A read's p99 in the open loop is 2 to 14 times PostgreSQL's, and varies fivefold between runs.

## On 12 cores

The command is in [the manual](../docs/reference/performance.md#beside-other-systems), with the other rows. 9219f978, PostgreSQL and the new build took three turns on an idle machine.
The new build was e8c500d3 with time stamps in its writes. The machine's host took CPU time from all of the first turn, and from part of the third's 9219f978 or PostgreSQL.

| Queries a second | 9219f978 | The new build | PostgreSQL |
|---|---|---|---|
| 256 clients | 79,868; 83,001; 77,426 | 108,172; 120,766; 126,683 | 93,383; 83,993; 95,212 |
| 1,024 clients | 103,754; 108,167; 112,892 | 129,555; 159,640; 165,102 | 67,331; 87,772; 97,425 |
| The better of the two, over PostgreSQL's | 1.11; 1.23; 1.16 | 1.39; 1.82; 1.69 | |

- **The goal of 2 is missed.** The new build uses 10.4 of the 12 cores at 63 µs a query, so it needs a cheaper query and no further thread.
- **The ratio flatters Flotilla.** PostgreSQL used 7 to 8 cores, since the hottest tenant's one backend was full. By CPU for a query, Flotilla is 1.1 to 1.4 times as good. `pg-tuned` was not run.
- **At 45,000 a second a query costs more than in 9219f978,** 155 µs against 132, while a read's p99 halved. We guess that nine client loops which are each half idle pay more for waking and for their own acks.

## Through each interface

The command is in [the manual](../docs/reference/performance.md#each-interface). There was time for only one run of 08bc4d6b and then one of 9219f978, on 12 Intel cores of a shared machine, with a real disk. The client had three threads.

| Over TLS, with one leading host | 9219f978: a second; CPU µs; the client's % | 08bc4d6b | Ratio |
|---|---|---|---|
| HTTP | 64,028; 73; 198 | 104,541; 70; 286 | 1.6 |
| WebSockets | 54,409; 119; 245 | 51,973; 129; 236 | 0.96 |
| Batches | 43,816; 99; 191 | 76,614; 91; 287 | 1.7 |
| Interactive transactions | 8,614; 308; 104 | 15,359; 282; 155 | 1.8 |
| Four databases of 50 MB | 90,096; 69; 261 | 90,796; 76; 283 | 1.0 |

- **WebSockets gained nothing,** even with one packet for each statement. That change was not timed by itself. We had guessed that their requests still ran on the protocol loop, but that loop is only 8.5% of the leader's CPU, and client loops are 86%.
  A socket's own work is the cost, and it was on client loops in the release too. In a later profile, decoding three messages was 8% of those loops, and TLS 10%. `Holdings` was 6%: a statement takes its shared locks about 18 times. Sockets also never move to a less busy loop.
- **The large databases show no gain, and this load cannot.** The client was nearly full, and the release already served a hot database's reads on its client loops. It needs more large databases, or more writes.
- **Interactive transactions have a p99 of over a second in both,** probably behind the hottest database's lock. The servers were half idle.

## What is still weak

- A measure of 4 s catches or misses a collection or a flush, so Flotilla's p99 varies sevenfold between runs. Use longer ones for a claim.
- The mixed variant follows the shared one in the same cluster, on warmer JVMs and beside 5,000 idle databases. `--schemas mixed` runs it alone.
- The kernel's own threads, which do part of each fsync, are counted for nobody.
- workerd's clients go straight to a process, so the one with the hottest databases is nearly full at 70% of the peak.

## The final code of 0.6.0

[The manual](../docs/reference/performance.md#each-interface) has 3d7ab919 through each interface, in turn with 9219f978, and one run beside PostgreSQL.

| Over 9219f978 | Pair 1 | Pair 2 | Pair 3 |
|---|---|---|---|
| Seconds that the old run and the new waited for the machine's host | 191; 119 | 5; 2 | 2; 30 |
| HTTPS | 3.6 | 2.2 | 2.9 |
| [WebSockets](websocket-at-the-edge.md#what-a-statement-costs) | 3.1 | 2.3 | 2.4 |
| 16 databases of 50 MB | 2.5 | 1.3 | 1.7 |

The second pair had the quietest machine, and the lowest ratios. Spans of 3 s after 10 s of warm-up are short, and the compilers still had up to 20% of the CPU.

**The large databases' gain is mostly a fairer load, and no change was made for them.** With four databases the client had been full, at 2.8 of its three threads. With room for the client, 9219f978 serves those four at 92,000 to 105,000 a second,
because all are hot, and it already ran hot reads on its client loops. The final code was not run with four. With sixteen, a query costs more than in 9219f978 in the quiet pair, 125 µs against 109, and the gain is from using more cores.

Every row of the large databases is now checked at the end, by one statement for each 10,000. That statement has run on Flotilla, and for small databases on PostgreSQL, but not on workerd.
