# Interactive transactions that come faster than their round trips wait 30 s and fail

- **Promise:** D9
- **State:** open
- **Test:** `e2e/known/record-lock-queue-busy.mjs`, expected to fail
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
