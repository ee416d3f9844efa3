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
