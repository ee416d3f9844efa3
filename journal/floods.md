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
