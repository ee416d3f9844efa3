# Showing the operator what is hot

An operator's trial sent one of 300 databases most of the load, and no page named it. With 60 clients whose queries took 6 to 14 s, the p99 often read 2 ms: it counted only the answers of the last two seconds, and few slow ones fell into each window.

## Who knows what

| Fact | Source | Not chosen |
|---|---|---|
| Requests and CPU of a database | Its leader's `LoadMeter`, which already got both for the placer. Each node lists ten by each in its status. | The ledger. It has sums by the hour, and no order across accounts. |
| Its waits | The edges, since a leader sees neither the network nor a query that has not reached it. | A histogram for each database: a hash look-up for each query, and memory for each database. |
| Queries that still wait | The same ring at the edge. | A linked list, which writes four references into old objects for each query. |

`RecentQueries` is a ring of slots in three arrays. A query takes the next free slot, and leaves its wait there. So one scan gives both the unanswered queries and a sample of the last 1,024 answers. The node's monitor asks each loop for that scan every 2 s. The simulator has no monitor, so it gains no task. The cost for each query was not measured.

An unanswered query enters the percentiles with its age, as if it had just ended. That is a lower bound of its wait. On the trial's load, on three cores, six readings of the p99 in 15 s rose from 4.7 to 17.9 s as the queue grew, and the banner was amber in all. The three slow databases led the list by CPU, and the busy one that by requests.

## Smaller choices

- The busiest have a call of their own. In the status they would need a look-up of each slug, for every caller that only wants to know what is stuck.
- A status can catch a shard between two leaders. The console says that queries fail only if two statuses in a row agree. A second poll inside the edge would have slowed every status during a real outage.
- A database that goes with its account is listed under the caller `expiry`. Under `operator`, one large account would push all operators' calls out of their 16 MiB.
