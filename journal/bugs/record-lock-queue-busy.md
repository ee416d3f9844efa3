# Interactive transactions that come faster than their round trips wait 30 s and fail

- **Promise:** D9
- **State:** a stated limit
- **Test:** `WriteLockTest.oneThatRunsOutOfTimeBehindManyTransactionsIsToldSo` and `aTurnTakesUnderAMillisecondMoreThanTwoReadsWould`; for the limit, `e2e/known/record-lock-queue-busy.mjs`, expected to fail
- **Cost:** none

Known bug 5.1, reproduced by an independent check of clients' records. Twelve transactions a second each run `BEGIN IMMEDIATE` and a SELECT, then an UPDATE of that row, then `COMMIT`, with 80 ms before each of the last two.
In two runs, 445 and 472 committed, and 203 and 182 got `SQLITE_BUSY`. The counter was right.

**Why no server can serve them.** `BEGIN IMMEDIATE` promises that nobody else writes until the `COMMIT`. Each client keeps that promise in use for 160 ms of its own time, so at most 6.25 commit in a second, with a server that takes no time.
The queue then grows by 0.92 s of waiting a second, and passes a request's 30 s after 33 s. D12 requires `SQLITE_BUSY` at that point, so for this load D9 and D12 cannot both hold.

| Design | Why it fails |
|---|---|
| Take the server's time out of a turn | It leaves the 160 ms. [Earlier work](../write-queue.md) took most of it. |
| Do not count the wait against the request's time | It breaks D12, and the wait grows without bound while the load lasts. |
| Run the transactions side by side, and check them at `COMMIT` | They read and write one row, so all but one of each overlapping set must fail. `BEGIN IMMEDIATE` is promised not to (D13). |
| Show the next transaction the last one's UPDATE before its `COMMIT` | It reads what may be rolled back, which is a wrong answer. |
| Refuse early, by the expected wait | The same calls fail, only sooner, and some that would have been served. |
| Shorten the idle limit while others wait | These clients are never idle for over 80 ms. |

All six were reasoned about, and none was built. The manual gives the rate, and the way out: a transaction that is sent as one batch keeps the lock for microseconds.
Two things that lengthened the queue needlessly are fixed: [reads under the lock](streams-read-holds-write-lock.md), and [clients that had left](lock-kept-by-client-that-left.md).

**The error names the cause.** The queue counts the turns of requests that may keep the lock. A request that runs out of time behind more than one is told how many, and to send each as one batch.

**The server's part of a turn.** Each of a turn's two later requests needs its way to the leader and a confirmation of the leadership, as any read does. What is left over is the lock's own cost.

| Method | A turn | Two reads, and the client's pauses | Left over |
|---|---|---|---|
| Virtual time, in which tasks take none: 100 queued transactions, 80 ms of thought twice | 170.0 ms | 169.5 ms | 0.5 ms |
| `npm run timings:lock` with 400 turns, five cold nodes on three cores of a busy machine, at the leader's edge | 8.3 ms | 4.5 ms | 3.8 ms |
| The same, at another edge | 10.6 ms | 3.7 ms | 6.9 ms |

No quiet machine has run it, so under 1 ms is shown in virtual time only. There, a turn waits for no timer, and one that begins with a lone `BEGIN` does not wait for the last commit.
One that begins with a read does wait, and took about 1 ms more on real processes.

**The soak offered more than one lock can serve.** Its hottest database gets 35% of 200 transactions a second, and 8% of those keep the lock over two round trips: 5.5 a second.
That needs round trips of under 90 ms, whatever the server does, and a soak with sites 150 ms apart has longer ones at two edges of three.
c3aee683 gave the checker at most eight interactive writers for each database, and sent a further one's writes as a batch. A review found that weaker at every distance:
a turn would have had to take 4 s to fail a soak, where 0.2 s did. So it was taken back, and a soak with distant sites can still fail in this way. A replacement must be as strict where sites are close.
