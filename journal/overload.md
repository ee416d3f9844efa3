# Refusing overload

**Problem.** Five cold JVMs on 4 busy cores, offered 15,000 queries/s open loop, answered 5,430 a second with a median
wait of 7 s and refused nothing. Every queue in the program was bounded and none was full: the excess waited in
the kernel's sockets.

**Options.** The first two were only reasoned about.

| Option | Why not |
|---|---|
| A fixed limit on queries in flight | The loop reads a request only when it is about to serve it, so the count stays low. |
| Adapt a limit to the queries' latency | A tenant's slow queries and queued writes would look like overload. |
| Adapt a limit to how late the loop's timers run | Built first (commit 663e39d), and it failed twice. At 20 ms, 85 closed-loop clients of a cold JVM got refusals that could shorten no queue. At 80 ms, in a model of the loop at twice its peak, the limit oscillated: 88% of the possible goodput, and turns of 550 ms, enough to lose a lease. Tuning its gains only traded one for the other. |
| Give each round of the loop a time budget | Chosen. There is nothing to converge: the loop serves until its time is up and refuses the rest. In the same model it serves over 95% of what is possible. |

Once connections were accepted in bursts, a freshly restarted edge refused 807 queries in 12 failover trials, at a load that it carried
easily seconds later. So for its first 20 s an edge lets a far longer backlog wait. That is not shown to help:
the next trials had no refusal on a quiet machine, but over 9,000 on a busy one.

Fairness needs no list of accounts: an account may take only as much as is still free.

**A limit of any such design.** A refusal still costs a read, a write and the HTTP parsing, about a third of a query.
If clients ignore `Retry-After` and offer twice the peak, refusals take a large share of the cores, and goodput cannot
stay at 90% of peak.
