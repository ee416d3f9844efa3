# A database's 513th waiting writer got 429

- **Promise:** D9, D12
- **State:** fixed
- **Test:** `WriteLockTest.transactionsWaitInTheirThousandsAndNeverTakeTheRoomOfBriefWrites`
- **Cost:** one hot database can take 3,276 of its account's 4,096 places on a host, where it took 1,024

Known bug 5.2, reproduced by an independent check of clients' records. With 700 clients in interactive transactions, 1,687 transactions and 28 of 50 single writes got 429.

**Cause.** The lock's queue had 512 places, whatever room the host had, and brief writes needed one of them to pass the transactions.

**Fix.** Past 512, the queue is bounded by the account's share of the host's requests, which counts their bytes too. Transactions may take a third of the host's places, 2,730, and writes that close their streams two fifths.
So each leaves room for the next kind, and both for readers. A request that is half done is never refused there. The script had no 429.

An [earlier note](../write-queue.md) set a longer queue aside because the waits stay. They do: a queue that is fed faster than it is served still ends in 429 or in [`SQLITE_BUSY`](record-lock-queue-busy.md).
