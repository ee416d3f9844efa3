# Moving a database to its users

## The problem

A database is born near the edge that took its create, which is often the platform's backend and not the app's users. They then wait
for a round trip between regions on every query.

## Options

Only the chosen ones were built.

| Question | Set aside | Chosen |
|---|---|---|
| Who counts | Edges, which do not know what other edges send. A sample of all queries at the host, which misses quiet databases. | The leader, from a database's first distant query on. It already counts each database's answers, so a local query costs one look-up of its edge. |
| When to move | A fixed share over a fixed number of queries. By arithmetic, 6 of 8 moves an evenly shared database one time in seven. | Two thirds, and a lead of four standard deviations. A database that gets a query every 7 s still moves within two minutes, and a quieter one later. |
| How to stay put | A record of the last move in the catalog. | A rest in the sequencer's memory, which doubles. Losing it costs at most one early move. |

The figures below are from the simulator. Nothing was measured on real machines.

## Measured

In the simulator (`ProximityTest`), with two regions, 100 databases were read once a second from one site, and a fifth of them were made in the other region.
The waits are round trips alone, since the simulator's CPU takes no time. No query failed.

| | Mean | p50 | p99 |
|---|---|---|---|
| The first 30 s | 13.3 ms | 0.1 ms | 71 ms |
| After two minutes, and 20 moves | 0.1 ms | 0.1 ms | 0.2 ms |
