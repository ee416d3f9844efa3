# Usage: versioned totals, and a waiting call for limits

## The problem

Each write must be counted once across retries and failovers, with no hot row for a tenant of 80,000
databases. Every host must learn within 5 s that an account is over its limit, even a host that has
nothing to report.

## Counting

All three options were only reasoned about; the third was then built.

| Option | Verdict |
|---|---|
| Increments with ids | The ledger must remember ids, and a new leader must know which ones its predecessor sent. That needs an outbox in the data shard's log, and so a second commit for each report. |
| A total for each database | Idempotent, but a report grows with the tenant's active databases. |
| A total for each (shard, account), versioned by log index | Idempotent, needs no state on the sender, and grows only with the number of shards. Chosen. |

The price is that a new leader sends all of its totals again. The ledger's leader drops those that it
has already applied before it proposes, so a failover with no unreported write costs no log entry.

The first plan was a fixed tick of 250 ms. Sending at once after a quiet spell, and pausing only
after a report, has the same worst rate, leaves an idle host with no timer, and shows a lone write
in one round trip. In virtual time, 2,000 writes in 2 s take about 10 calls (`ReporterTest`).

## Spreading the set of accounts over their limit

These were only reasoned about, for 1,000 nodes and 8 ledger shards.

| Option | Calls a second when idle | Verdict |
|---|---|---|
| Put the set in the answer to a report | 0 | A host with no writes, and every edge, would never hear. |
| Poll every 500 ms | 16,000 | Simple, but all of it is waste. |
| The leader pushes to all nodes | 0 | A lost push needs acknowledgements and retries for each node, kept on the leader. |
| A call that waits up to 2 s for a change | 3,600 | The watcher carries its own version, so the leader keeps nothing that matters. Built first (commit `7545816`). |
| A relay in each site polls every 400 ms, and its nodes poll it | 800 at the ledger | Chosen, after [the census](large-fleets.md). |

Sending the whole set on each change was the first idea. With 100,000 blocked accounts that is about
400 KB to each of 1,000 nodes for each change, so replicas keep their last 4,096 changes in memory.

The set's version is a log index, not a counter or a time. So replicas agree on it, and a watcher can
ignore a deposed leader without the leader having to confirm its lease.

## A trap

A node can hear of a block at one relay and then move to another, which saw the block and its end in
one answer. So a relay records every account that an answer names, also one that it sees no change in.
