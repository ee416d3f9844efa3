# Seeing the fleet

An operator needs live load, a search of 12 million databases and a record of who changed what. None of it may cost a
query, a create or the central store, and it is wanted most while the central region is down.

The figures are from throwaway programs, on 18 shared cores with a load average near 50. They show orders of magnitude.

## Where the audit list lives

| Option | Verdict |
|---|---|
| A row in the central store for each call | Reasoned only. It doubles the rows of a create, and cannot record a token minted in an outage. |
| The catalog's feed | Reasoned only. It has no refusals and no mints, and it is trimmed. |
| A log line for each call | Reasoned only. At 6,000 creates a second the 80 MB of logs would hold about a minute. |
| Rings on each edge's own disk, read by asking every edge | Chosen. No message and no store operation. A lost disk loses its part, so the list later [moved to the ledger](audit-in-the-ledger.md). |

One edge took 5,100 creates a second, and the audit was 9% of its profile, or 14 µs a call. Only a ninth of that was
RocksDB; half was a regular expression that keeps tokens out, and a second parse of the body. The expression has
since become a character table. Filtering a full ring by account takes an edge 0.4 s in the background, so the console
does not filter on each key press.

The first filter for secrets kept whatever looked like a name. An admin token is 64 hexadecimal digits, which is a
valid name.

## Search without an index

Names are sorted within their accounts. An index by name, and one by parent, would add two writes to every create on
80 routing replicas, for a search that is made a few times a day. So the search leaps from account to account. With
12 million names in 10,000 accounts in one RocksDB, once warm:

| Search | Time |
|---|---|
| In one account, or a common prefix in all | 5 to 20 ms |
| A prefix that no account has | 90 ms |
| The branches of a database, in an account of 160,000 | 200 ms, in 8 calls |

The price is that a search finds neither the middle of a name nor an id. Branches were first told from those of an
earlier namesake by sequence number, which a move changes; now it is the time of creation.

## Load

Each node turns its meters into rates on a thread of its own, and sends histogram buckets, since percentiles cannot be
added. A status of 1,000 nodes and 5,000 shards, made up but put through the real code, is 0.9 MB of reports and 3.6 MB
of JSON, 0.4 MB when packed. Building it takes 120 ms of CPU, which is why the loop does none of it, and showing it takes
Chromium 50 to 65 ms. Asking through one node in each site would save the edge its 1,000 calls; it was not built.

## The console's language

It began as JavaScript with JSDoc types (commit dbb1d8c), because we believed that TypeScript needed Node in the build, or its output in
the repository. But stripping types takes no checker, and swc4j does that from Maven; `tsc` stays in the lint. There is no framework: what one would be used for is
to keep the focus while a table refreshes, and that is 40 lines.

## What following the runbook showed

- One lost node of three gave 16 sentences, and the cause could be anywhere among them. Now the gravest come first, and
  those that differ only in the shard are joined.
- Two lost disks took an override for each of 15 shards. The command now takes many.
- An edge's readiness must not follow the fleet's `ready`: a central outage would take every edge out of its load balancer
  while all queries still work. That one was seen on paper.
