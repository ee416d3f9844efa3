# A load generator that checks every answer

## The problem

A benchmark must send on schedule however the system behaves, so requests to one hot row overlap, and under
faults some end with an unknown outcome. It must still tell a right answer from a wrong one, at tens of thousands of
requests a second, for a million databases.

## Checking

| Option | Verdict |
|---|---|
| One request in flight for each database | Reasoned only. Every answer is then known, but the hottest database gets 8% of the traffic, and its queue would be the generator's. |
| Record the history, and search it for a linearization | Reasoned only. It is the strictest, and `flotilla check` does that job. Memory grows with the run. |
| Writes that only append, and two bounds for each item | Chosen. Appends commute, so a read lies between what was known when it was sent and what had been sent when it was answered. A database that was never written has no state. |

The bounds miss two concurrent appends that both report one position, until the next read of that item. So the
run ends by reading every written database back. `LoadTest` plants seven bugs in a fake edge, and each is caught.

## Waits that cannot be flattered

Leaving failed requests out of the histogram improves the p99 of a system that times out, and recording them as they
end improves that of one that refuses quickly. Both count as the whole timeout instead.

A header from the host could mark the queries that woke a database. The API has none, so a wake-up is a read after 30 s
without a query. In the first long run 239,116 reads met that test, and hosts woke 302,079 databases, of which
about 30,000 were new and about 27,000 can be put down to writes.

## Timing one write's way into usage

Comparing the curve of acknowledged writes with the curve of counted ones treats writes as interchangeable, so
one late shard in six shows a sixth of its lag (reasoned only). In `big-tenant` every ordinary write inserts one row, and
a marked one two, so rows less writes is the number of marked writes counted. That times single writes through the
public API, about three a second.

## Wrong guess: PostgreSQL counts every statement

`pg_stat_statements` of PostgreSQL 15 showed 87 `BEGIN`s and 3 `COMMIT`s, one for each connection: the driver prepares its
`COMMIT`, and only the first run was counted. Each `BEGIN` now counts for two.

## Waits of 7 s on a cold node

Three fresh nodes given 6,000 queries a second had a p50 of 15 to 40 ms and a p99 of 6.4 to 7.1 s. The first guess, from
the 7 s, was retransmitted SYNs, but the kernel counted none. `ss` showed over 2,000 connections in the listener's accept
queue. Netty's epoll listener takes one connection a turn, whatever `maxMessagesPerRead` says, because it reads the new
descriptor as a short read. Slow turns make clients open connections, and their requests wait where the shedder cannot see them.

| On a machine with a load average of 31 to 77 | One a turn | Up to 256 a turn, through a `RecvByteBufAllocator` |
|---|---|---|
| Longest accept queue | 2,449 | 430 |
| p99 of reads until any reply | 6.4 to 7.1 s | 2.7 to 3.8 s |
| Refused with 429 | none | 6 to 22% |
| Kill trials of `bench failover`: errors; p99 until a shard answers | none; 2.0 s (25 trials) | 3%; 6.4 s (6 trials) |

Accepting sooner turns waits into refusals, and seems to slow the loop that also runs elections. So it was set aside at first.

Two findings brought it back. At 70% of peak on an idle machine, reads had a p50 of 4.8 ms and a p99 of 908 ms, which fits
the same queue. And the outside checker saw creates miss their 3 s after a restart of every node: with one accept a turn,
2 were late and 119 calls refused; with 16, none and 85; with 256, none of either (one run each, on 4 cores).

The price was real. On a busy machine, 12 kill trials then had a p99 of 5.4 s and 1.9% refusals, where one accept a turn had had
2.0 s and none in 25. On a quiet machine, 16 and 256 a turn both gave about 1.2 s and no error in 6. The root is the cold JVM,
and the size of the burst only chooses who waits.

On 2 cores the burst was not enough, because five JVMs' optimising compilers took both: the short fault run passed 1 time of 2,
and 4 of 4 with only the quick compiler. `flotilla up` now chooses that when there is under half a core for each node.

## The steps of `bin/load`

| Step | What it measures, for a minute or for `:SECONDS` |
|---|---|
| A rate, or `N%` of the peak | The hosts' CPU over the queries answered, also by thread, and the waits. Reads of sleeping databases count with the others. |
| `peak` | The highest rate that is held with 99.99% of the queries answered within a second, to within 9% |
| `lifecycles` | The hosts' CPU for a lifecycle, at 200 a second with no other query |
| `memory` | At the last rate, each minute's figures, and each host's resident memory and heap. *After collection* includes garbage in the old generation, and *live* is what its last cleaning left. `memory:3600` runs for an hour. |
| `crash` | At the last rate, every node is killed and started. It prints the second from which 99% of each second's queries are answered, and the same for creates. |
| `kill`, `pause`, `slow` | At the last rate, one host is killed, is paused, or keeps a third of its CPU. Its clients use the next edge until its `/ready` answers. It prints the waits and failures of the databases that the host led, of the others, and of all once it is back. `--hosts-per-site 2` makes six hosts. |
| `return` | The same as `kill:15`, but it then watches for its own time. |
| `upgrade` | At the last rate, each host is restarted cleanly, once the last one is ready. |
| `flood=RATE` | The region's hot database gets that rate, and the others their last one. If the generator's own p99 is long, it is full, and needs more `--threads` or cores. |

`--servers FOLDER` runs another checkout's nodes, and `--keep` leaves the cluster running for the next run. A host of one core compiles for some minutes, so take the first steps as a warm-up.

## The other benchmarks

| Command | What it times |
|---|---|
| `bin/flotilla bench cold-caches`, `mass-restart`, `big-tenant` | The central store's load when every edge or node restarts, or one account floods it |
| `bin/flotilla bench overload`, `neighbours` | What is answered at twice the peak, and beside tenants that hog a node |
| `bin/flotilla bench wakes` | A sleeping database's first query |
| `bin/flotilla bench rolling-restart` | The waits while each node is stopped and started |
| `bin/flotilla bench branches` | Creates, templates and branches |
| `bin/flotilla bench moves` | The pause of a database that moves while it serves |
| `bin/flotilla bench churn` | Disk use over an hour of branches and deletes |
| `bin/flotilla bench turnover` | Creates and deletes in a catalog of millions |
| `CatalogBenchmark`, in the server's tests | The CPU of the sequencer and of a routing replica for each change, among 40 sites |
| `node e2e/measure/two-builds.mjs OLD NEW 15000` | [Each feature](every-feature.md) through Turso's clients, on two checkouts in turn |
| `npm run wide`, `abuse` and `timings`, in `e2e` | Every interface with small and large inputs; reads beside abusive clients; restores, usage and dumps |

`cold-caches`, `mass-restart`, `big-tenant` and `turnover` take `--catalog JDBC-URL`, and count the store's operations in PostgreSQL itself. Its server needs
`shared_preload_libraries = pg_stat_statements`.
