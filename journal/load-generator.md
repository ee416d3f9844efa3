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
