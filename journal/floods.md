# A flood of one database

**Problem.** When the hot database filled a node, up to 9% of the other tenants' queries were said to fail with it. The step `flood` of `bin/load region` offers it more than can be served, beside the others' usual rate.
In none of our runs did another tenant's query fail, on one, two or five cores. We did not trace which change had ended that. But their p99 rose from 10 ms to over 200.

A refused client asks again at once. So a turn that sent 2,700 refusals was followed by one that read 2,700 requests, and each hop of every other query waited for such a turn.

## Options

| Option | Outcome |
|---|---|
| Read fewer sockets in a turn | On paper. The kernel's list has one order, so the others' requests and the peers' messages would wait in it as long. |
| Stop reading a refused connection for a while | On paper. It costs two system calls more for each refusal, and behind a proxy the next request on it is another tenant's. |
| Send 32 refusals a turn, and a 32nd of those that wait | Built first. It also held refusals back when the loop could have kept up. |
| Send at most 128 a turn (`RefusalQueue`) | Chosen. Nothing waits until the loop is short of time. |

Three hosts of one core ran on a busy machine, once each, with 2,300 other queries a second. The hot database's peak was about 12,000.

| Offered to the hot database | The others' p99, in ms | The hot one's answers a second | A refusal's median wait, in ms |
|---|---|---|---|
| 20,000, with no queue | 179 | 14,009 | 14 |
| With the first rule | 69 | 12,171 | 335 |
| 40,000, with no queue | 241 | 13,475 | 1,468 |
| With the first rule | 73 | 16,777 | 2,597 |

The chosen rule ran in the full region, once, on an idle machine of 32 cores, with 15,000 other queries a second. Their p99 with no flood was 7 to 14 ms.

| Offered | The others' failures; p99 | The hot one's answers a second | Its excess |
|---|---|---|---|
| 60,000 | None; 83 | 58,086 | None |
| 100,000 | None; 129 | 66,636 | Waits of up to 3 s, and few refusals |
| 160,000 | None; 192 | 51,618 | Most timed out in the client's own queue |
| 240,000 | None; 443 | 49,534 | The same |

## What is missed

**The excess gets no quick 429, the others' p99 does far more than double, and the hot database keeps 74 to 77% of its peak and not 80.** The generator has 2,730 connections to an edge, and we suspect that they are all taken
while no one loop has its 512 waiting: four client loops, the confirmations and the write lock each hold a part. A bound on one database's queries under way at an edge, over all its loops, would see that. We also did not rule out that the generator itself was full.

A refusal costs a read and a write of a socket. If that is a fifth of a query, refusing twice the peak leaves half of it, so quick refusals and 80% can both be had only where cores are left over.

## Creates

A young node rationed creates whenever 512 queries of 16 accounts waited, even if nearly all were the hot database's. It no longer does if half are one tenant's.

## A second look

**The generator was full.** It had 7 threads for the hot database, and a thread sends 15,000 to 20,000 a second. So the rows of 160,000 and 240,000 above measured it. A flood now prints how late it was, and `--threads` gives it more.

**Four loops never had their crowds.** Each had 680 of the connections, and by our estimate about 190 of those wait elsewhere. Four or more client loops now refuse at 256 waiting each.
A bound on a database's queries under way was set aside on paper, since a distant database has thousands under way with no overload.

By a profile on an Intel core, a refusal costs 15 to 20 µs: about 12 in the kernel, for the read, the write and the polling, and the rest for HTTP and JSON. A hot database's answer costs about 55.
One core therefore refuses at most about 35,000 a second beside the other tenants, and three times its peak sends it 40,000. **So on one core the excess cannot all get a quick 429,** whatever the rule. Leaving the JSON unread would save a sixth.

These ran on three hosts of one core, on a busy machine, once each. The hot database's peak was about 16,000 a second, and no other tenant's query failed. Waits are p50/p99 in ms.

| Try | Offered | The others' p99 | The hot one's answers a second | A refusal's wait |
|---|---|---|---|---|
| 128 refusals a turn | 32,000, twice | 57; 58 | 16,360; 17,643 | 226/436; 170/472 |
| One for each 50 µs of the turn, up to 512, beside that run | 32,000, twice | 111; 109 | 16,170; 17,878 | 70/223; 32/226 |
| That, with a short slice for queries after many refusals (9538d600) | 30,000 | 144, against 162 | 15,167 | 96/322, against 185/463 |
| The same | 50,000 | 169, against 169 | 20,267 | 1,516/5,235, against 990/2,738 |
| 128 a turn | 45,000 | 64 | 22,359 | 1,092/2,417 |
| 512 a turn | 48,000 | 141 | 19,861 | 936/3,269 |

Quicker refusals cost the others as much as they gain the flood, and the flood should pay. So a loop sends more than 128 only in turns of over 13 ms, which a cold node has.
The hot database is another one every 5 s, so when its clients fall behind, two hosts answer at once. That is why the last rows are above the peak.

## In the region again

These are two runs of `bin/load region --threads 12`, with 15,000 databases. The machine's cores waited about 1,050 s for its host's in each run of 205 s, which is a sixth of their time. No other tenant's query failed in a flood.

| Offered | The others' p99, in ms | The hot one's answers a second | A refusal's p50/p99, in ms | The generator's own p99, in ms |
|---|---|---|---|---|
| 60,000 | 147; 102 | 41,785; 45,216 | 300/505; 23/112 | 30; 11 |
| 80,000 | 123; 133 | 48,843; 49,904 | 367/960; 646/2,116 | 20; 94 |
| 130,000 | 306; 344 | 69,410; 63,619 | Seconds | 2,748; 4,350 |
| 200,000 | 360; 368 | 67,060; 57,526 | Seconds | 10,306; 8,700 |

So the hot database's answers did not fall, and refusals now begin as soon as it is full. **At three times its peak they are still not quick,** but the generator was full there, so this machine cannot show whose fault that is.

The same clusters then had a pause and a slow host at 32,500 a second, and **missed both musts.**

| | Run 1 | Run 2 |
|---|---|---|
| Pause: the last shard was led again after | 0.88 s | 0.89 s |
| The longest wait of the databases that it led | 3.9 s | 3.5 s |
| Other databases' queries that got 429 | 8,188 | 0 |
| Slow host: the others' p99 in the first 5 s | 8.7 s | 6.2 s |
| Their queries that got 429 | 11 | 429 |

Elections are a quarter of a pause's cost there, and the rest is the backlog on two survivors with no margin. The others' refusals may have come from the new even parts, whose crowd then counted the hot database's own line.
It no longer does. That cause was reasoned and has a unit test, and these steps were not run again.

## With a generator that was not full

Hosts of two cores left the generator enough. This is one run of `bin/load region --cores 2,2,2 --threads 4`, on 12 Intel cores of a busy machine, at d1e0d9c4 but for its rebase.
The others sent 4,600 queries a second, and none failed. With no flood their reads' p99 was 6 ms.

| Offered | The others' p99, in ms | The hot one's answers a second | A refusal's p50/p99, in ms | The generator's own p99, in ms |
|---|---|---|---|---|
| 20,000 | 27 | 19,631 | 5/11 | 1 |
| 30,000 | 43 | 18,243 | 7/188 | 2 |
| 40,000 | 36 | 22,116 | 76/224 | 1 |
| 50,000 | 37 | 24,177 | 259/846 | 2 |
| 70,000 | 52 | 28,626 | 1,387/2,939 | 14 |

**Refusals are quick up to twice the peak, and not at three times.** There a host cannot even read and refuse all that is offered, so the excess waits for its client's connections. Only answering less would make room for it.

For the pauses above, we later traced [two causes](failover.md#thousands-of-settlements), and neither was the even parts.
