# Limits on use, and insights

**Problem.** Fifty visitors on a bad join were billed nothing, and nobody could cap an app. A query that ran 3,000 times showed as 3 runs.
The options that lost below were reasoned about, and not built.

## How limits reach the hosts

| Option | Outcome |
|---|---|
| Edges judge, from their cache of accounts | A database token needs no account today. Each edge would poll for every active account. |
| Hosts judge, from the ledger's list of accounts over their storage limit | Chosen. That list already reaches every node within a second, is on disk, and needs no central region. It gained a `Standing` for each account that has limits. |

A database's limits are in its own record. An excess carries the end of its month, because a refused account sends no report that could end it.
The first version counted all past usage against the month when a ledger was founded anew. Hours that are not whole no longer count.

## One rate over many hosts

| Option | Outcome |
|---|---|
| An equal part for each shard | Traffic is uneven, so a busy database is refused far below the limit. |
| The ledger counts requests and publishes a pause | Usage is two seconds late. Forty hosts would pass forty times the rate, and then stop for a minute. |
| Hosts report their demand twice a second, and allow their part of the limit | Chosen. Nothing is logged, and only those who set a limit cause a message. |

## Measuring CPU

A thread's CPU clock is a system call. A turn on the loop is billed by the ordinary clock, up to 1 ms. A worker is billed in the same way for under 200 µs, and asks the kernel otherwise.
Billing by elapsed time alone would charge a request for its waits in the queue for a core. A long request is billed every 100 ms, or a quota would lag by `request_millis`.

## Insights

| Option | Outcome |
|---|---|
| One flat table for the host | It has the fewest cache misses, but needs locks by stripe, ageing, and a whole scan for each call. |
| Copies send their counts to the leader | Every report would grow, for data that is seldom read. |
| An array for each database on each host, added up when somebody asks | Chosen. Texts are kept once, and idle databases are evicted past 48 MiB. |

A pipeline counts into a buffer of its own, which is added only when its turn is kept. Otherwise a request that starts again on a worker would count twice.
The regular expression that hid literals became one pass over the text, since it now runs for every statement that is compiled.

## The checker

The first soak with the `quotas` judge (3 minutes, 13 faults, on a machine with a load of 47) passed its 1,668 checks. `usage-exact` failed, because it did not know the new workload's writes; `QuotaRules` now judges those readings.
`available-without-centre` failed too. The examples that it printed were one stall of 3.5 s, a few seconds after the start. Its cause was not found, and a second soak did not have it.
Those examples hid a mistake of ours, which then broke the short soak: that judge took a change of a quota for a call that needs no central region.

## The cost on the query's path

By reading the code, a query with no limits gains two readings of the clock, four look-ups in a table that is usually empty,
two uncontended locks and the addition of a few counters. It gains no message. A statement that must be compiled also has its shape worked out.

One benchmark ran on the quiet machine. It alternated the code without the shares, limits and insights and the code with them. Each run had eight one-site clusters,
each offered 6,000 queries a second over 1,000 databases for about 40 s. The script sampled a control node by mistake, so it gave no CPU per query.
What is left is the whole machine's CPU for each run, which includes start-up, the JIT compilers and the load generators:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Without | 221 s | 197 s | 184 s |
| With | 197 s | 195 s | 172 s |

That spread is far too wide to show 3%.

### By a profile

**Enforcement takes 1.3 to 1.5% of the hosts' CPU, and 2.1 to 2.3% with metering.** A timing cannot resolve that, so these are shares of samples, on a busy machine.
`bin/load usual` ran at 3,000 to 4,000 queries a second over 3,000 databases. Every database and every organization had a rate limit, a time limit and all four quotas,
none of which was reached. async-profiler sampled the three hosts each millisecond, with `-XX:+DebugNonSafepoints`. The compilers' threads are left out.

| Samples whose stack has | 30 s | 15 s | 15 s |
|---|---|---|---|
| Anything | 52,782 | 21,870 | 22,411 |
| Enforcement: the usage gate, throttles, quotas, and the reports of demand | 673 | 284 | 336 |
| Metering: activity, CPU clocks, and all billing, over half of which is for deletes | 410 | 199 | 184 |
| Insights | 267 | 102 | 114 |
| Fair queues and shares | 254 | 103 | 104 |

All four together are 3.0 to 3.3%. Of the loops' samples alone, enforcement is 1.7 to 2.0%.
A share misses what this code costs other code in cache misses and collections, and the sockets' part of the reports. The hosts also served lifecycles, so the share of a query alone is higher.
