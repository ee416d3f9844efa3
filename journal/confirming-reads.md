# Confirming reads, and what a message costs

**Problem.** Since [leases went](bugs/disk-known-stopped-clock.md), every read waits for a round. At 5,000 queries a second on three hosts of one core, a host sees a read
every 700 µs, so few rounds were shared. A lone read cost four messages, woke both followers, and woke the leader twice more. The loop took 350 µs a query at that rate, and nobody had
profiled it. The guess was that rounds were up to a third of it. **The guess was wrong:** they were about a sixth, and a third of that could be removed.

All figures here are from a busy, shared 32-core virtual machine. Counts are firm.

## The profile

This is the loop at d18063f7, under the usual load at that rate, after four minutes. Of its Java time, 90% was in fully compiled code.

| Share of 360 µs | % |
|---|---|
| SQL, with opening and closing connections | 25 |
| Sending to peers and reading from them, with TLS, for every purpose | 14 |
| Applying entries; half of it for the usage ledger | 11 |
| Accounts' views, read from RocksDB | 7 |
| Clients' sockets, HTTP, JSON and tokens | 10 |
| Lifecycles, checkpoints, polling and the rest | 33 |

No function had over 4%. The same code costs a quarter as much in a hot loop, so the cost is in cold caches, and it is spread over everything.

## The design

A follower's *testimony* is its term, its life, and the leader's life as it knows it. Those are the three things that the old echo checked, at its two ends.
Now the leader checks all three, so a testimony needs no question and can travel with anything.

- **An edge that follows the leader sends its testimony with the query.** It was given after the client asked, which is all that linearizability needs. The old rule, that a round must
  start after the read has run, was stronger than needed.
- **Other reads share one call to one follower,** for all the shards that want a round in that turn. It is a call on the queries' connection, so it often shares their packet.
- **A late follower is passed over.** A timer decides only who is asked next.

A single number for each pair of nodes, with no list of shards, was set aside on paper. Both ends would have to agree on which terms that number stands for, and it would save a few bytes.

## Each change's own gain

Separate runs differ by more than any of these. So the nodes read switches from shared memory, and a script changed them every 80 to 100 ms in random order, about 100 times each.
The figure is the median of the paired differences in the CPU of the loops and sync threads, with about a 95% interval. Each row changes one thing in 691f789c.

| Variant | Usual load at 5,000 a second: sends a query | CPU, % | `bin/compare`, 32 clients: sends | CPU, % |
|---|---|---|---|---|
| 691f789c | 1.83 | | 1.05 | |
| Ask both followers | 2.21 | +3.9 (1.9 to 6.2) | 1.15 | −1.7 (−4.0 to 3.2) |
| The edge gives no testimony | 1.96 | +1.4 (−1.4 to 3.9) | 1.12 | +3.4 (−2.3 to 6.8) |
| Use the heartbeats' connection | 1.86 | −0.5 (−3.1 to 1.9) | 1.13 | +3.1 (−1.7 to 10.1) |
| Hold no call for the last one's answer | 1.88 | −0.1 (−3.4 to 2.3) | 1.22 | −3.8 (−8.2 to −0.5) |
| Those four, which is nearly the old way | 2.68 | +3.4 (2.0 to 5.6) | 1.93 | +3.4 (−3.6 to 9.6) |
| Wait 50 ms for a late follower, not 1 | 1.73 | −1.9 (−3.8 to 2.3) | 1.04 | 0.0 (−2.3 to 5.0) |
| Calls at least 250 µs apart | | | 0.97 | +3.4 (−2.1 to 7.0) |
| At least 500 µs apart | | | 0.89 | +8.4 (3.7 to 14.1) |

With 256 clients the sends fell from 1.08 to 0.62, and no difference in CPU was beyond the noise. The row for the old way still has the new, cheaper handling of each message, which was not timed by itself.

**Holding a call for the last one's answer lost.** It saved messages and no CPU, and added to the wait. It is in 691f789c, and was then removed.
In a closed loop, whatever delays an answer makes the cores sleep more, and a wake-up costs more than the message that was saved.

**Asking one follower costs some waiting.** Under the usual load, 4.8% of queries waited over 5 ms at the edge, against 3.3% when both were asked, and 6.8% in the old way.
Those shares are high because other work took the hosts' cores. Without the timer it was 7.2%.

## What did not help

| Idea | Result under the usual load | Verdict |
|---|---|---|
| Keep the loop's turns 0.5 ms apart | 6% less CPU, and a mean wait of 2.7 ms for 1.5. With 32 clients it halved the rate. | It saves CPU only while there is some to spare. |
| The same, 1 ms apart | 13% less CPU, and a mean wait of 3.5 ms | The same |
| Huge pages for the native heap, in one running node | Under 4% | Within the noise |
| Only the quick compiler, in one node | 38% more on the loop | |
| Less inlining, in one node | Half the optimising compiler's work, and about the same cost once warm | It is for cold starts. |
| One connection for all small messages, on which a spare follower's entries ride along | Not built. It would save about 0.2 sends a query, and the table puts that at 1%. | |
| Bypassing Netty's TLS handler | Not built. TLS and Netty take 5.6% of the loop, and over half of that is inside BoringSSL. | |

## The roofline

At that rate, with the loop at 280 µs, a send to a peer took 13 µs in the kernel and 5 above it. Reading it took about 8 more, and a turn's polling and sleeping 8. An answer to a client took 17.

| For each query | Least count, if no read waits for company | µs |
|---|---|---|
| The client's request and answer | 1 | 28 |
| Confirming the reads that enter at their leader | 1.44 messages, or about 1 where reads overlap | 34 |
| Forwarding | 0.4 | 14 |
| Replication and the catalog's feed | 0.5 | 17 |

So sockets alone take about 90 µs, and the counts are at that floor. Only a lease would remove the second row, and it is an eighth of the loop.
Tasks of over 3 ms took under 0.1% of the loop's time. The collector's pauses, of 15 to 35 ms, took 0.7%, so they set the p99.

## Catching a wrong confirmation

The simulator found an unconfirmed read only if a new leader wrote at just that moment. A planted bug in which a read joins a call that has left escaped 250 seeds.
`ConfirmedAnswers` now demands a follower's word during every answered query, and that each testimony in a query is true. All eight planted bugs in confirming are then caught within the first 9 seeds.

The new check also found that a leader which had handed over testified for its successor, in the old term. No leader would have counted that. It now testifies only for a leader that it has heard.
The simulator never runs two disks of one node at once, so the checks of lives have only the tests in `ConfirmationTest`.
