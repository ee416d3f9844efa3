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

## A queue of 30 s on starved cores

**Problem.** Fifteen of 17 soaks failed, most of them because writers waited 30 s for the hottest database's lock. It gets 5.5 transactions a second
that keep the lock over two round trips, and 24 brief writes. So the queue grows once a transaction's turn takes about 180 ms.

**Where the time went.** A scratch build noted the holder's state at each change. These are five cold nodes on three shared cores, in spells of 10 s.

| The holder | A read takes 0.1 s | A read takes 10 s |
|---|---|---|
| Is with its client: two round trips, and 10 ms of thought | 45% | 5% |
| Waits for earlier commits to be stored, before its first answer | 25% | 25% |
| Has been given the lock, and waits for its task on the loop | 7% | 25% |
| Is a brief write on its way to a worker and back | 9% | 35% |
| Is a transaction's statement on that way | 12% | Under 1% |
| Runs on the loop | 2% | 7% |

Two suspects were innocent. The lock is not held while its own `COMMIT` replicates, and the edges are asked every 40 ms which waiters have gone.
The cores went to the compilers: 55% of all CPU, with eight nodes on four cores. A loop waited 11 ms for a core each time that it woke.

| Change | Why | Measured |
|---|---|---|
| Waiting writers run back to back, up to 32 in a task, and at once after a worker's report | Each had a task of its own, behind all else | With the next row, the third and fourth rows above fell from 16% to 3 to 10% |
| A turn that others wait for has 16 steps before the clock counts, and is tried though its statement was slow | Cold code and a lost core both looked like slow SQL. The mark stayed until a run took under 50 µs, which is now 250. | |
| Such a turn reads 128 pages ahead, in a database of up to 4 MiB | After a restart of every node, four writers a second got through for 10 s, and seed 61 filled the 512 places | In a test, under 10 of 60 writers need a worker |
| A lone `BEGIN` is answered before earlier commits are stored | It shows nothing. The stream's next answer waits instead. | Not alone. Three in eight of the soak's holders begin so. |
| Settling a lost answer ends the stream that it left | Nobody has its baton, and it kept the lock for 10 s | In a test, at once |
| The optimising compiler's threads get nice 10 | They are the one large load that can wait | On one slow machine, 80 to 120 s after the start: a `BEGIN` waited 2 to 8 s, against 10 to 17 s. One pair of runs each. |
| The AOT cache has no profiles | See [cold starts](cold-start.md) | It came in the same hour, and the soaks have both |

A writer that got the lock just as its time ran out was told `SQLITE_INTERRUPT`. If it waited for longer than it then had left, it is now told `SQLITE_BUSY`.

**Set aside.**

| Option | Why not |
|---|---|
| Answer a transaction's reads before earlier commits are stored | They would show a write that may be lost. |
| Skip the lease within a transaction | A deposed leader would answer for a database that has been deleted. |
| Run a transaction's statements on the loop | A turn there must be able to give up, and SQLite then rolls the whole transaction back. It would save about 15%. |
| Keep lukewarm code at tier 2, with `Tier3DelayOn=0` | No change: the loops took 0.90 cores against 0.92. |
| The quick compiler alone | Reads took 21 ms against 30 in the second half minute, but a warm node would stay slow for good. |
| Long time slices for the compilers | Tried once, on a machine too busy to tell. |

**A wrong guess.** Niceness first seemed to take a read from 100 ms to 4. The two runs were on different virtual machines, and
most of it was the machine: the slow one was as fast half an hour later, and another lost over a tenth of its cores' time to its host. So the figure for niceness above is weak.

**What is left.** The loops' profile is flat, since a node that restarts every few minutes never leaves cold code. Over half of a turn is now the client's round trips.
Where a read takes over about 60 ms for minutes, the queue still reaches 30 s.

### The soaks

Each was to last 23 minutes, two to a virtual machine of 8 cores. None lost a write or gave a wrong answer. No run is left out, but for the pair without niceness, which was stopped after 4 minutes.
The machines' speed decided more than the seed did. In most minutes a read's median was under 25 ms on the one that is called fast, and 30 to 130 ms on the slow ones.

| Commit | Machine | Seed | Outcome |
|---|---|---|---|
| A draft of bc2504cd | Fast | 64 and 172, both `pairs` | Both passed |
| | Slow | 61, `three_sites` | Six 429s after a restart, one `SQLITE_INTERRUPT`, and a create of just over 3 s |
| | | 63, `split_roles` | No violation, but a drain of over 90 s ended it after 17 minutes. 8c686b20 came later. |
| | Slow | 64 and 171, both `pairs` | 40 and 126 violations; those that were read were writers that waited 30 s |
| dbcb4cb7 | Fast | 61, `three_sites`; 171, `pairs` | Both passed |
| | Slow, with 14% of its time stolen | 63, `split_roles`; 172, `three_sites` | 219 and 786 violations: that wait, and with seed 172 late changes and look-ups too |
| 4e7160f5 | Fast, then slow | 64 and 171, both `pairs` | Seed 64 passed. With 171, 28 violations of `available`; those that were read were that wait. |
| 3d9d716a | Fast | 63, `split_roles`; 172, `three_sites` | Both passed |
| | Slow | 61 and 171, both `three_sites` | 31 and 55 of `available`, most of those that were read being that wait. Seed 61 also had a delete of 3.3 s. |

One of seed 61's is another fault. A request of 0.35 s got 503 when its leader changed, because it had been called heavy and so was not sent again. A request is heavy
after 40 ms on a worker by the clock, which a starved worker probably spent waiting for a core. Counting its CPU time instead was not tried.

A `flotilla warm` ran beside the last four for 30 s. The waits that were read in seeds 61 and 171 overlapped it or began 30 s after it, so it may have caused them.

## A holder whose edge has died

**Problem.** A WebSocket's batons stay in its edge's process. When that process died, the transaction kept the write lock until the idle limit of 10 s,
although nobody could ever go on with it. The host could not tell such a transaction from one over HTTP, whose client may take the baton to another edge.

**Design.** A query now says whether its stream ends with its edge. While such a stream is idle with the lock and a writer waits, the host asks the edge every 100 ms
whether it is still the same process. The transaction ends once a second has passed without a yes, if the edge has restarted or no connection to it is left.
A follower that passed the query on as a detour passes the question on too.

| Option | Verdict, by reasoning |
|---|---|
| End it when a question fails | Calls fail after 0.7 s of silence, so a slow link or a short pause would cost the transaction. |
| A lease that the edge renews | It has the same fault, and it sends messages when nobody waits. |
| `onPeerGone`, which fires when the edge's port refuses | It misses a machine that has lost its power, an edge that the host has never dialled, and one that is back before the redial. |
| Ask over the edge's own connection, as for queued requests | An edge whose connection has broken does not dial again until its next query, so it would look dead. |
| Ask, and on a failure look at the connections | Chosen. The kernel of a paused process still acknowledges bytes, and that of a dead machine does not. |

**Measured** once, on real processes with `@libsql/client`, on a busy machine: a waiting write was answered 1,012 ms after the edge was killed. A pause of 2.5 s cost no transaction.

**What is left.** A machine that falls silent is known as dead after the kernel's third resend. By arithmetic that is about 1.7 s nearby, and about 3 s at a round trip of 150 ms.
Only the simulator has run that case. The transport redials a peer that has been silent for 5 s, so a longer pause can end a transaction that a writer waits for.
