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
