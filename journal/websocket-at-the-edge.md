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
