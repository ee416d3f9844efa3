# Refusing overload

**Problem.** Five cold JVMs on 4 busy cores, offered 15,000 queries/s open loop, answered 5,430 a second with a median
wait of 7 s and refused nothing. Every queue in the program was bounded and none was full: the excess waited in
the kernel's sockets.

**Options.** Reasoned about; the last was built.

| Option | Why not |
|---|---|
| A fixed limit on queries in flight | The loop reads a request only when it is about to serve it, so the count stays low. |
| Adapt a limit to the queries' latency | A tenant's slow queries and queued writes would look like overload. |
| Adapt a limit to how late the loop's timers run | Chosen. It sees the sockets' queue and nothing else. |

Fairness needs no list of accounts: an account may take only as much as is still free.

**A limit of any such design.** A refusal still costs a read, a write and the HTTP parsing, about a third of a query.
If clients ignore `Retry-After` and offer twice the peak, refusals take a large share of the cores, and goodput cannot
stay at 90% of peak.
