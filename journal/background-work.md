# The work beside the queries

**Problem.** At the customer's rate a query cost 421 µs, and the guess was that periodic work was a large part of that.

Unless it says otherwise, a figure here is from `bin/load usual` on a busy shared machine, at 509e7acc. Shares and counts are firm, and times are not.

## Where it goes

**The guess was mostly wrong.** A lifecycle costs 8.5 ms, so 60 a second are up to a quarter of the whole. The code of all periodic work is about 7%.

| Work | % of the hosts' CPU | Calls a second, on three hosts |
|---|---|---|
| Usage: logging reads, reports and the ledger | 1.9 | 48 reports |
| Accounts' views | 1.3 | 438 |
| The catalog's scrub | 0.8 | 6 |
| The audit list's way to the ledger | 0.7 | 23 |
| The sweep for old history | 0.6 | |
| Removing deleted databases' pages | 0.5 | |
| Heartbeats, ticks, quotas, polls and metrics | 1.0 | 200 |

Those shares leave out the rounds of the log that this work causes, each of which is three syncs and four messages.

A lifecycle's profile is flat. SQL is 20% of it, messages 15%, syncs 9%, applying 6%, and tokens, JSON and the audit entry 4% together. At 200 a second it makes 5 syncs and 10 of Raft's messages.

## What was changed

| Change | Its own gain |
|---|---|
| One answer about an account names those that have changed, and so renews the rest. | 54 calls a second in place of 438, and 0.6% of the CPU in place of 1.3. `RenewalsTest` holds one call a second for 20 accounts. |
| Usage, audit blocks, garbage and deletes wait up to 15 ms for a writer's round. | `WriteCostTest`: among writers, a delete makes no sync of its own. |
| The scrub of a small catalog is spread over up to an hour. | With 36,000 databases, 0.1% of the CPU in place of 0.8. A catalog of 720,000 or more gains nothing. |
| A step of trimming scans the catalog once, and not twice. | The two scans were 11% of a routing replica at 6,000 changes a second. It was not timed again. |
| The tokenizer no longer looks a group up by its name. | That was 0.3% of a lifecycle. |

`BackgroundCostTest` holds the messages and syncs of an idle second, and of a create, a write and a delete.

## What was not kept, or not built

| Idea | Why not |
|---|---|
| Let audit entries gather for 400 ms | It is in 6f875417: 7 blocks a second for 23, and 0.3% of the CPU for 0.7. But an operator who ran a statement in the console and then opened the audit list did not find it there. |
| Keep the connection that ran a migration | Opening and closing it are 2.1% of a lifecycle, where 5% had been guessed. It has met an empty database and changed a schema, which are the two things that the pool does not trust SQLite with. |
| Make `Failure` a `CompletionException`, so that futures wrap it in no stack trace | It is 0.8% of a lifecycle. That class cannot switch suppressed exceptions off, and some failures are shared constants. |
| Feed the third routing replica in batches | Reasoned: 0.4%, and each create would wait for the slower of two. |
| Log each database's rows read less often | A crash would lose more than the promised second. |
