# The final runs of 0.4.0 on small hosts

These are the runs of the [manual](../docs/reference/performance.md#three-small-hosts). On a machine of 32 cores that ran nothing else, 702dbc66 and 6cb193c8 alternated three times, both under the generator of 6cb193c8.
A turn ran five clusters on separate cores and one disk, and took 434 to 550 s. Each command also had `--dir`, `--port` and `--servers CHECKOUT`.

| Starts in second | Cores | `bin/load` | The rates of 702dbc66, where they differ |
|---|---|---|---|
| 0 | 6 | `full 1000:50 8000:25 peak` | 1,000; 5,500 |
| 0 | 6 | `wide 5000:11 10000:25 peak` | 2,000; 4,000 |
| 30 | 6 | `usual 5000:15 9000:45 12000:70 13000:11 peak 70%:30` | 3,000; 5,000; 6,000; 6,500 |
| 120 | 5 | `usual 2000:5 5000:30 5000:25 5000:60 5000:40 lifecycles:20 lifecycles:12 8000:1 crash:35` | 3,700 for the crash |
| 120 | 9 | `usual --hosts-per-site 2 5000:15 11000:95 11000:20 kill` | 5,500 for 11,000 |

Of the 30 clusters, 29 ended with the check of writes and usage, and counted no wrong answer. The second wide one of 702dbc66 ran out of time after failing at 3,082 a second.
From then on, the wide load's step was `peak:30`.

**Three of the six runs were disturbed.** The first row shows it. So only the first pair gives fair ratios, and the manual judges the targets by those.
The medians would give 0.68 for a query's CPU, 0.72 for a lifecycle's, and 1.85 and 2.04 for the usual and full peaks, which changes no verdict.

| In runs 1, 2 and 3 | 702dbc66 | 6cb193c8 |
|---|---|---|
| Seconds for which the machine's cores waited for their host | 3; 1,112; 777 | 4; 746; 44 |
| A lifecycle's CPU in ms | 9.1; 10.1; 9.6 | 6.7; 7.4; 6.9 |
| The usual load's peak | 7,659; 7,675; 5,426 | 14,112; 14,141; 16,697 |
| CPU µs a query there | 376; 385; 507 | 203; 203; 171 |
| A read's p99 there, in ms | 151; 334; 388 | 41; 147; 72 |
| The wide load's peak | 5,116; none; 3,360 | 9,174; 7,722; 8,417 |
| CPU µs a query there | 580; none; 853 | 314; 375; 342 |
| The full load's peak | 5,500; 5,046; 3,575 | 11,200; 7,984; 10,275 |
| CPU µs a query there | 536; 586; 721 | 265; 353; 285 |
| Seconds from killing every node until 99% of queries are answered | 30; 22; 31 | 19; 27; 23 |
| The same for creates | 7; 9; 7 | 22; 29; 26 |
| Six hosts: a read's p99 in the 20 s before the kill | 11; 54; 267 | 12; 71; 11 |
| In the minute of the kill: p99 of databases led elsewhere | 26; 79; 168 | 32; 77; 24 |
| Of those led there | 87; 345; 366 | 116; 280; 115 |
| Their longest wait | 626; 1,386; 1,528 | 893; 1,185; 802 |

Below, a cell has the CPU a query in µs, and the p99 in ms of a read, a write and a create to its first answer.

| Seconds of load, at the customer's rate | Run | 702dbc66 | 6cb193c8 |
|---|---|---|---|
| 5 to 35 | 1 | 601; 83; 93; 328 | 569; 39; 48; 138 |
| | 2 | 593; 270; 267; 816 | 573; 86; 99; 339 |
| | 3 | 591; 330; 349; 828 | 579; 87; 98; 271 |
| 35 to 60 | 1 | 596; 62; 67; 229 | 468; 23; 27; 76 |
| | 2 | 587; 294; 321; 685 | 487; 76; 96; 272 |
| | 3 | 584; 1,300; 1,433; 2,363 | 454; 14; 18; 77 |
| 60 to 120 | 1 | 559; 48; 54; 178 | 424; 14; 21; 74 |
| | 2 | 593; 279; 298; 678 | 412; 72; 93; 344 |
| | 3 | 580; 551; 592; 1,416 | 398; 10; 15; 55 |
| 120 to 160 | 1 | 537; 28; 31; 105 | 382; 6.0; 8.6; 31 |
| | 2 | 577; 195; 196; 464 | 392; 28; 41; 149 |
| | 3 | 564; 138; 158; 435 | 356; 5.0; 11; 52 |
| At 70% of the run's peak | 1 | 483; 40; 43; 115 | 252; 11; 14; 58 |
| | 2 | 532; 76; 83; 283 | 267; 39; 55; 197 |
| | 3 | 603; 17; 22; 72 | 227; 14; 17; 60 |

## What these runs leave in doubt

- **The wide and full searches began on cold nodes.** In every run, the step before the search had late queries. A search never goes back up, so it may end below the warm peak.
  The wide load of 6cb193c8 cost 314 µs at its peak here, and an earlier commit [had held](wide-and-full.md#one-quiet-run) 14,909 a second for 6 s at 199 µs. In that run, 702dbc66 held 7,840 on the full load for 30 s.
- **The youngest nodes were slower than [at 6f079244](long-pauses.md#taking-turns-with-702dbc66),** with a read's p99 of 39 to 87 ms against 17 to 46, though a query cost the same.
  Here the generator and the control nodes had two cores and not five, and the wide load was filling beside them. We did not separate that from a change in the code.

The misses' profiles are beside their rooflines in [What is rare is cold](rare-and-cold.md#the-profile-beside-the-roofline) and [The wide and full loads](wide-and-full.md#the-profiles-beside-the-roofline).
[Losing one host of six](losing-a-host.md) has the causes for the kill and for young nodes.
