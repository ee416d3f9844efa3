# The queue for a database's write lock

**Problem.** The outside checker froze one hot database's writes for 100 s with no node down. An edge had died
with `BEGIN IMMEDIATE` requests in the queue. Each got the lock in turn, its baton reached no one, and it held
the lock for the 10 s idle limit. At 1,024 waiting requests, reads were refused too. The simulator had not seen
it: nothing was wrong but the time.

**Options.** Reasoned about; the last was built.

| Option | Why not |
|---|---|
| Shorten the idle limit while others wait | It breaks the documented 10 s for honest, slow clients. |
| Drop an edge's requests when its connection closes | It misses the commoner case, a client that times out and hangs up. |
| The edge cancels when its client hangs up | It misses the edge that dies, so both would be needed. |
| The object asks the edges who still waits | Chosen. One call covers both, and costs nothing until a queue has lasted half a second. |

A request that gets the lock just before its client goes still costs 10 s, once. Writers have their own limit of
512, so readers always have room.

## The order of the queue

**Problem.** After every node restarted, a database with 70 writes a second filled its 512 places. A quarter of those writes are
interactive. On a starved fleet a round trip took a second, so each `BEGIN IMMEDIATE` held the lock for two, and in order of arrival
the plain writes, which need it for microseconds, waited behind them all: 8 to 12 s, with a dozen a second getting through.

| Option | Verdict |
|---|---|
| A longer queue | Reasoned only. The waits stay, and each place holds a connection. |
| Brief writes always go first | Reasoned only. While the log is the bottleneck, a transaction would never get its turn. |
| Those that are waiting pass a transaction once, just before its turn | Chosen. In one cold run, brief writes waited 0.4 s at the median while the queued transactions waited up to 8 s. |

A write on a stream that stays open, as over a WebSocket, counts as a transaction, because the engine cannot know that it is not one.
This alone was not enough: with cold code, one run still filled the 1,024 places for all requests. See [cold starts](cold-start.md).
