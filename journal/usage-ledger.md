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

## One slow site

**Problem.** The outside checker slowed one site's links, and an account that had freed its space stayed `BLOCKED` at sound edges for 6 s. The promise is 5 s.
The ledger shard's leader was in the slow site. `QuotaWatcherTest` now has that case in virtual time: a round trip of 1.2 s to the ledger, a commit of as long,
another account that writes all the time, and 24 phases of the timers.

**Cause.** Three loops each waited for their last answer before they sent again: a host's reports, a relay's questions and a node's questions.
So news waited for up to a round trip that had nothing to do with it, twice. On a lossy link, one late packet held up every later total in the same way.

| Design | Longest time to lift the block |
|---|---|
| Each loop waits for its answer | 6.1 s; 16 of the 24 phases took over 5 s |
| None waits | Over 4 s. The test stopped there, so the longest is not known. |
| A node also stays with a relay whose answers are late, and leaves only one that hears nothing | 3.7 s |

The floor for that link is 2.4 s: the way there, the commit and the way back. The rest is the two pauses of 200 ms and the two periods of 400 ms.

**A wrong guess.** With no loop waiting, 3.6 s was expected. But a relay called itself stale when its last answer had been *asked* for over 1.5 s ago, which a round trip of 1.2 s
and a period of 0.4 s always reach. Its nodes then went to another relay, which was no nearer. A create still goes by the time of the question.

**A failed try.** At first each report failed by itself. Behind a relay that was cut off from the ledger, the last one then timed out a second after the first, and
`ReporterTest.anotherRelayStandsIn` failed. Now the first failure sends all that is under way again, by the next relay.

**Cost.** Nothing where answers come within a period. Behind a slow link the calls keep their usual rate, where they used to slow down.
