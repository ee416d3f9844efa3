# Forwarding and confirming from any loop

**Problem.** A forwarded read crossed to its edge's protocol loop, ran on its leader's, and crossed back. A read at its leader waited for that loop twice, and for a follower's once.
With two thirds of the queries forwarded, three hosts of three cores peaked with their protocol loops 91 to 97% busy and each client loop half idle.

## The design

| Question | Choice | Why |
|---|---|---|
| Does a whole `Delivery` move to the client loop? | Only its first attempt | Leader searches, detours, settlements and look-ups would each have needed a copy for every loop. A failure crosses to the node's loop, and the same object goes on there. |
| Only lone reads, as plans' reads are sent? | No, every query | A read of a sleeping database would have paid a second round trip, or run with no attempt that its host can ask about. |
| Who shakes hands? | The nodes' loops, which then move the socket | Strangers, introductions and refused levels stay on one thread. Each end moves before it speaks, so no byte is on its way meanwhile. |
| One connection for each direction? | One for both | Calls and answers then share packets, and there are half as many. |
| What does a query do while its link is dialled? | It takes the node's connection | So no query waits for a handshake, and sparse traffic in a large fleet opens nothing. |
| Who judges a peer? | The node's link for requests, as before | A peer whose protocol loop hangs still answers pings on its client loops. A host's questions about an attempt also travel on that link. |
| When is the published role withdrawn? | In `Raft.writeTo`, and nowhere else | Every vote, term and life passes there before it binds. Hooks at each change would have been a dozen, and one could be missed. |
| A level that rises | Each end looks before each message. The receiving loop blocks until the folder is marked. | Closing the links instead would have failed open transactions at every finalize. |

The leader's part of `ReadBarriers` is gone: a leader's read no longer visits the node's loop, at any level. Its counts follow in a batch every 4 ms.
A read now relies on the object's flag for its gate. So an object that wakes behind a shut gate gets the flag, and a read looks at the gate before `stopped`, since a move stops the object and then opens the gate.

| Planted bug | First seed that `ANSWERS_ARE_CONFIRMED` fails |
|---|---|
| `ACK_OUTLIVES_A_VOTE` | 6 |
| `CLIENT_LOOP_TAKES_ANY_ACK` | 13 |
| `CLIENT_LOOP_TAKES_SILENCE_FOR_AN_ACK` | 2 |
| `READ_JOINS_A_CONFIRMATION_THAT_HAS_LEFT` | 2 |
| `ACK_OF_ANOTHER_TERM_COUNTS`; `ACK_IS_GIVEN_TO_ANY_LEADER` | 3; 2 |

Two more escaped 106 seeds, and were not kept. A read that ignores a failed round still meets its stopped object. A read that ignores a shut gate is still current, by our reasoning, and only spoils a move's counts.
The simulator runs the callers' side of the links. The sockets, their move and their silence have `QueryLinkTest`.

## Each change's own gain

Variants were switched in one warm cluster with TLS and 2 ms between sites, for 1.6 s at a time. The machine was busy, the data was on tmpfs, and the generator checks only that rows came.
Figures are medians, and brackets hold the range of the spans. The build also had [writes' drafts](../docs/internals/queries.md#drafts).

One site of four cores leads everything, beside two of three. It gets 45,000 queries a second: 60% for one database, 10% writes, and 20% through the other edges. There were five spans each.

| | A read's p50, ms | Its p99 | The leader's protocol loop | CPU, µs a query | Peak with 1,024 clients |
|---|---|---|---|---|---|
| No links | 3.9 | 10.5 (9.3 to 13.7) | 75% | 98 | 59,100 |
| Links for queries alone | 4.3 | 18.4 (10 to 48) | 57% | 103 | 61,900 |
| And for acks | 3.3 | 8.4 (6.9 to 14.8) | 48% | 105 | 60,800 |
| And the edges ignore plans, so that no copy serves | 3.0 | 6.8 (5.2 to 15) | 44% | 95 | 61,100 |

- **Links for queries alone gained no time.** The leader's own reads still waited for two protocol loops, and shared their client loops with more work.
- **The peak did not move.** Those four cores were full either way. Links free the protocol loop, and cost 7% more CPU, because each loop sends its own packets.
- **Copies lose at this rate.** With 3,000 reads a second at an edge, a question serves about one read. So we did not move the copies' barrier off the protocol loop.

Before the drafts, on three hosts of three cores with no delay and two thirds of the queries forwarded, in separate runs of two spans each:

| | c2f1ced3 | With links |
|---|---|---|
| Peak with 10% writes, thousands a second | 96; 114 | 88; 114 |
| The same with 20% forwarded | 94; 110 | 123; 123 |
| Peak of reads alone | 190; 200 | 151; 148 |
| A read's p50 and p99 at 30,000 a second, ms | 0.28, 3.3; 0.25, 3.0 | 0.19, 2.2; 0.19, 3.2 |
| One host of seven cores that leads all: peak with 10% writes | 84; 90 | 110; 106 |
| Its reads' p50 at 60,000 a second | 0.97; 0.92 | 0.22; 0.21 |

**Reads alone lost a quarter on three cores.** The protocol loop had been a third worker for forwarded reads, and now idles while two client loops are full. A third client loop did not win that back (118 and 142 thousand).
In the closed loop on seven cores, writes' p99 rose from 12 to 150 ms: reads no longer held the clients back, so they all queued for the full protocol loop.

Hosts of one core have no links, but their reads lost the grouping and a future. Two clusters ran side by side with the usual mix, and then swapped cores. These are all six spans of each.

| | c2f1ced3 | With this change |
|---|---|---|
| CPU for a query at 5,000 a second, µs | 324; 313; 380; 299; 303; 344 | 278; 308; 278; 269; 274; 310 |
| A read's p99 then, ms | 6.5; 5.9; 6.8; 4.4; 5.0; 17 | 5.2; 6.1; 7.6; 4.7; 4.5; 9.7 |
| Peak, thousands a second | 26; 29; 25; 30; 31; 29 | 33; 28; 29; 36; 35; 30 |

So they are no slower. We did not expect a gain as large as this, and have not traced it.

### Pausing between calls for acks

A loop with little to do made a call for nearly every read. These are three hosts of three cores with 20% forwarded and no copies, five spans each.

| Least time between a loop's calls | 24,000 a second: p50, p99; CPU | 50,000, with a hot database |
|---|---|---|
| None | 2.4, 4.3 ms; 162 µs | 3.0, 10.8 ms; 99 µs |
| 0.5 ms | 2.7, 5.0; 156 | 3.3, 10.3; 101 |
| **1 ms** | 3.0, 4.8; 147 | 3.7, 9.0; 94 |
| 1 ms, and the timer waits longer, so that a request mostly wakes the loop | 3.2, 5.0; 149 | 4.2, 9.7; 96 |
| 2 ms | 3.6, 6.0; 145 | 4.5, 13.9; 96 |

We took half the round trip, up to 1 ms. It saves 5 to 9% of the CPU, which is what limits a busy site, and costs the median 0.6 ms. The p99s at 50,000 are within their noise.
Followers under 1 ms away get no pause, since [pauses lost there](confirming-reads.md).

### What did not help

The first three rows are at 35,000 a second on the one site, with 11 spans each. Without them the p99 was 4.8 ms.

| Try | Result |
|---|---|
| A loop whose follower is late asks the other itself. It is the commit "Ask the other follower from the client loop when one is late", which is reverted. | 5.7 ms |
| The same, after one round trip and 1 ms, or 0.3 ms | 5.7; 5.0 |
| Always asking both followers | 5.8, and 9% more CPU |
| Waiting 5 ms for a late follower, and not 1 | At 45,000 a second: 17 ms for 6.8 |
| Sending acks and their calls at once, and not at the end of the turn | 12.5 for 6.8 |
| Pausing on the link, so that forwarded queries wait for company too | At 24,000 a second: 151 µs and 9.3 ms, against 152 and 8.6 when only acks pause, and 160 and 8.3 with no pause |

So the slowest reads are not waiting for one slow follower. We guess that they wait at their own node.

## The roofline of a forwarded read

| On client loops | Least | Measured, on three cores with no delay |
|---|---|---|
| Network | One round trip, which the edge's ack rides on | The same |
| Crossings between threads | None | None |
| Packets between nodes | Two for each turn, whatever it holds | The same. At the peak, sending them and their TLS take 4.6% of the client loops. |
| CPU | The client's sockets and JSON, and the SQL | Those are about 85% of the client loops at the peak. |

At a quarter of the peak a turn holds about one query. Sending to peers is then 12% of the client loops, and reading, decrypting and polling about as much again.
Imitated distance adds 6% and a second wake-up for each packet, which a real network does not have.
One call for all of a node's loops would save about half of what the paused calls still cost, by our estimate. It was not built.
