# WebSocket and cursors end at the edge

**Problem.** Hrana over WebSocket has connection-wide state: streams, stored SQL and cursors. Hosts know
only pipelines and batons. The options were reasoned about, and the result was checked with the clients'
own test suites (see below).

| Option | Verdict |
|---|---|
| Tunnel the socket to the shard's leader | A second protocol on hosts, and a failover would drop the connection and not just its open streams. |
| One pipeline for each request | `@libsql/client` sends open, execute and close together. That would be two round trips to the leader, and a session held between them. Pipelined writes would each wait for a commit. |
| Send what a stream has waiting as one pipeline | Chosen. The usual call is one message to the leader, as over HTTP. The requests share one time limit and one answer limit, so a pipeline is capped at 128. |

**A failed pipeline ends its stream,** even after a 503 that applied nothing. The client has already sent the
next statements. If `BEGIN` was refused and they went on, they would run in autocommit.

**Stored SQL is written into each request** when it arrives, because an id can be closed and reused while
earlier requests still wait. Replaying `store_sql` on each stream would keep messages smaller, but adds
results to strip and state to track. Expansion can turn 20 KB into gigabytes, so it counts against the request limit.

**A cursor is a batch.** No row may leave before everything that it could have seen is durable, so streaming from
the host would need the output gate for each piece, and would let a slow reader hold a SQL worker or a snapshot. The cost
is that a cursor cannot read more than one answer's limit.

**Protobuf needed a guard that JSON did not.** Two bytes make an object of about fifty, so a legal 16 MiB request could take
hundreds of MiB to parse. A pass that builds nothing counts the messages first. That bounded one request and not many: thirty
bodies of 4 MB, each with a million tiny requests, fitted the byte budget and ran an edge out of heap. Decoded requests are
now charged by their number of parts. Answers had the mirror image: five of 28 MB passed the check together and became 160 MiB of
JSON each, so the largest are coded one at a time. Pipelines of half a million requests also held an edge's loop for up to 1.2 s (on a
machine at load 80), hence the limit of 100,000 statements.

**Cursors over HTTP looked slow, and it was the client.** 80,000 rows as protobuf took 1,335 ms over HTTP and 449 ms over a WebSocket
(medians of 7, on a busy machine). `@libsql/hrana-client` copies its whole receive buffer for each entry. With that one copy removed
from a scratch install, the times were 499 and 411 ms.

## The clients' suites, before release 0.1.0

The clients' own test suites, run against a three-site cluster:

| Suite | Setting | Passed | Failed |
|---|---|---|---|
| `libsql/hrana-client-ts` | version 2, HTTP; WebSocket | 72; 70 | 0 |
| | version 3, as JSON and as protobuf, HTTP; WebSocket | 92; 90 | 0 |
| `tursodatabase/libsql-client-ts`, `SERVER=test_v2` | HTTP | 140 | 0 |
| | WebSocket | 139 | 6 |

The six are the group "network errors", which sends `.close_ws` and `.close_tcp`, commands that only the
suite's fake server knows. The first suite always picks protobuf, so for the other rows its list of
offers was shortened.

## What a statement costs

**Problem.** With reads and writes on client loops, HTTPS gained 1.6 times over 9219f978, and WebSockets seemed to gain nothing: 52,000 statements a second against 54,000.

**That pair of runs could not show a gain.** Five nodes shared eight cores and used 6.7 of them. The client had three threads, and the one with the busiest database's socket was probably full.
With 14 cores for the nodes and 16 for the client, 9219f978 stops at about 40,000 with five of those cores idle. But a statement also cost a third more than over HTTPS, where its three messages explain only a part.

| % of the leader's client loops, on 12 Intel cores of a shared machine | Before | After | Change |
|---|---|---|---|
| The shared budget, and its two locks | 9.3 | 1.3 | A socket tells the budget only of whole blocks of 4 KiB, so a small statement does not touch it. It had done so 18 times. |
| Netty's own code | 21.3 | 18.3 | A turn's small frames are one buffer and one write. Each used to have a buffer, a promise and a pass through TLS's queue, and a reply that waited was sealed as its own record. |
| Futures | 5.6 | 3.3 | A small message is decoded and answered by plain calls, unless a large one is ahead of it. |

Together, in 8d749a18, they took that set-up from 55,000, 54,000 and 47,000 a second to 68,000, 71,000 and 67,000. A statement's CPU fell from 126 to 150 µs to 93 to 102, which is what it cost over HTTPS.
Those are three spans in one cluster of each build. The changes were not timed apart. The profile is now flat: reading JSON is 9%, and TLS for clients 8%.

### Sockets that leave a busy loop

The busiest database has a ninth of the load on one socket, and its loop had as many other sockets as any. On the idle machine, with 1,024 clients, that loop refused statements as overloaded.
A socket with no stream open now [moves as an HTTP connection does](busiest-region.md#one-client-loop-had-half-the-work-of-the-others). Its token and stored SQL go with it, and all its other objects are made anew.
The busy socket is never at rest, so it is the others that leave. Moving takes 0.2% of the loops' time, and the busiest loop's samples fell from 24% over the idlest one's to 5%.

These took turns on an idle machine of 32 AMD EPYC cores, with the command of [the manual](../docs/reference/performance.md#each-interface) and 12 s of warm-up. A cell has two spans of 3 s with 512 clients.
In the second round the machine's host took 50 to 115 s of CPU time from each run.

| Thousands a second | 9219f978 | Sockets stay | Sockets move |
|---|---|---|---|
| One socket for each database and edge | 38; 41 | 80; 81 | 90; 92 |
| The same, second round | 40; 40 | 59; 82 | 83; 80 |
| Another socket for each 20 requests under way | 38; 38 | 91; 93 | 91; 93 |

So moving gained 12% in the quiet round, which is all that spreading the sockets by hand gives, and the second round shows nothing. On the 12 Intel cores, whose client was the limit, it gave 64,000 against 69,000, half an hour apart.

**Not built:** spreading one socket's own statements over several loops. One socket is still served by one core.
