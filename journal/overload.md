# Refusing overload

The shedder of this file has been [replaced](edge-data-path.md#overload), and [so has its successor](admission.md).

**Problem.** Five cold JVMs on 4 busy cores, offered 15,000 queries/s open loop, answered 5,430 a second with a median
wait of 7 s and refused nothing. Every queue in the program was bounded and none was full: the excess waited in
the kernel's sockets.

**Options.** The first two were only reasoned about.

| Option | Why not |
|---|---|
| A fixed limit on queries in flight | The loop reads a request only when it is about to serve it, so the count stays low. |
| Adapt a limit to the queries' latency | A tenant's slow queries and queued writes would look like overload. |
| Adapt a limit to how late the loop's timers run | Built first (commit 663e39d), and it failed twice. At 20 ms, 85 closed-loop clients of a cold JVM got refusals that could shorten no queue. At 80 ms, in a model of the loop at twice its peak, the limit oscillated: 88% of the possible goodput, and turns of 550 ms, enough to lose a lease. Tuning its gains only traded one for the other. |
| Give each round of the loop a time budget of 80 ms | Built second (until commit b8166e0). In the same model it served over 95% of what is possible. See below for what it did to real clients. |
| Limit the queries under way, but only while the loop has long been behind | Chosen. |

**What was wrong with the budget.**

- At twice the peak it refused 0.9%, and the median wait was 4.4 s. The generator has 2,730 connections to an edge, and the loop got through
  them all in about its budget. So the excess waited at the client.
- It refused a closed loop of 256 clients, which can form no queue. Its timer waits behind the loop's tasks, so one round spanned several of each client's queries.
- It needed a special case for an edge's first 20 s, which was never shown to help.

The first row's reasoning was a wrong guess. A query is answered some turns after it is read, so a slow turn's whole batch does count as under way.
A count alone would still mistake an election or a distant leader for overload, hence the second condition. With 512, no closed loop of fewer clients can be refused.
Patience is counted in seconds of waiting summed over queries, so a flood is cut short within a second, and a new JVM at a modest load gets several.

Three nodes on 3 cores and the generator on 3 more, on a machine with a load average of 45, one run each:

| At twice the peak | Goodput | Median wait: answered; refused | The small account's queries refused |
|---|---|---|---|
| 512 under way; spare accounts under half the mean | 80% | 177 ms; 24 ms | 5% |
| 1,024; under nine tenths of the mean | 76% | 2.3 s; 1.6 s | none |
| **512; under nine tenths of the mean** | 95% | 132 ms; 29 ms | 0.2% |
| The same, with a collector that runs less often | 113% | 103 ms; 11 ms | none |

Goodput should not depend on which accounts are spared, so the step from 80% to 95% is probably the machine's noise.
The larger crowd was meant to buy goodput with larger batches. It bought none, and its turns were so long that the generator ran out of connections again.

**A limit of refusing on the loop.** A refusal still costs a read, a write and the HTTP parsing: about a fifth of a query, and most of that in the kernel.
If clients ignore `Retry-After` and offer twice the peak, that leaves (1 - 0.4) / 0.8 = 75% of the peak, and larger batches win back only some.
The old design showed 127% because it refused nothing. Building the error's body is under 2% of a node's CPU, so that was left alone.

**70% of the peak was not.** Reads had a p99 of 908 ms there, and the accept queue was blamed. But the peak was taken without the creates and deletes that
ran in the later phases. In a run with 20 a second, the nodes' cores were all busy at "70%", and the collector's pauses were under 30 ms.
The peak now has the same company as the phases. What remains is that an open loop forms smaller batches than a closed one, so its cores are nearly full sooner.

**A collapse on a quiet machine.** With cores to spare, the peak is set by the loop alone, and a refusal is a far larger part of the loop's work on a
query. At d16d863, twice a peak of 27,456 left a goodput of 7,114: every turn refused thousands and let in only the 512. On another machine the same
build kept 80%. Now each query that is let in earns two refusals, so a flood cannot take the whole loop; what is beyond that waits at its client.
That gave 85% on the second machine, and 53% on one like the first, where the excess then waited for 4.7 s. That rule is now only for a node of one core.
Larger ones refuse on [other threads than the queries](front-loops.md).
