# A race at an edge stopped a node, or dropped every tenant's waiting requests

- **Promise:** D9, and one tenant cannot stop a node
- **State:** fixed
- **Test:** `AttemptsOfClientLoopsTest`, and "clients that pipeline" in `e2e/src/query-links.test.ts`
- **Cost:** one small object for each query that leaves its edge or waits

**Found by** two independent testers. With 3,200 clients that pipelined their requests, an edge exited within 8 s. With 2,000 ordinary clients behind a transaction, another organization's script got 504 with one of its two commits.

**Cause.** A client loop forwards a query by itself, ends it, and uses its objects for the next. A host's question about that attempt arrives on the node's loop, which looked the attempt up and then asked the pooled query.
By then the query could have ended, which threw, or could be another client's, which gave that client's answer. The mark of a heavy request and the sweep for overdue ones read the same object.

**Fix.** `Deliveries` keeps a `SentAttempt`, which is never used again, and holds only what is safe for any thread: the client's connection and its token. The listener of a query can no longer be asked about its client at all.

**The same mistake elsewhere.** Each query that goes from loop to loop now has an `Owner`, on the edge and on the host. The simulator runs its tasks whole and so cannot lose such a race, but it can see the wrong loop touch the query, and that needs no luck.
Every end-to-end test and every unit test with real loops now checks owners too, and an end-to-end test fails if a node has logged an unexpected exception.

We read the other ways between loops: the caches of accounts, routes and leaders, the fair queue's lengths, the budget, the confirmations and the read barriers. They were sound.
One small case was not. A look for a client could reach a connection that had just moved, and then asked the kernel about a socket of another loop.

**A wrong guess.** The first check gave every query back to its client loop with its outcome, and two seeds in 60 failed. A query that is overdue at its own host is answered while that host still has it, so it stays with the node's loop.
