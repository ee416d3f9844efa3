# A failover committed part of a transaction of @tursodatabase/serverless

- **Promise:** D3, D15, P2
- **State:** fixed
- **Test:** `TrackedTransactionsTest`; `DeduplicatorTest.onlyATransactionThatIsAskedAboutHasAMarkedBaton`; `e2e/src/api/clients.ts`, "runs no more of a transaction…"
- **Cost:** that driver's requests inside a transaction leave the edge's shortcut, and a refusal made from a query's headers waits up to 15 s for the start of its body; not measured

Found by an independent test of clients. A transaction debited one row, its leader was killed, and it then sent two credits with
`Promise.all`. The debit was rolled back and one credit was committed.

**Cause.** The ended stream's request got HTTP 400. After any HTTP error the driver drops its baton, so its next queued statement
opened a new stream, in autocommit. 401, 413, 429, 503 and 504 did the same.

**Fix.** That driver ends every request by asking whether it is in autocommit. A host marks the baton of a transaction that was asked
so (`BatonMarks`). An edge answers any failure of such a request with a 200, a Hrana error, and a baton that stands for a lost
transaction (`TrackedTransactions`, `LostTransaction`). It answers that baton by itself until a `ROLLBACK`, and then closes the host's
stream, which frees the lock. The mark is at the start of the body, so a request that is refused unread (401, 413, 429) is known too.

**Designs that were dropped.**
- A 200 for every request in a transaction. Programs that follow the manual of 923f892 act on 400, 429, 503 and 504.
- Handing back the same baton, so that the transaction goes on. If the refused statement is the `ROLLBACK`, the program's later writes
  join a transaction that nobody commits, and are acknowledged.
- Keeping the lost state on the host, like `TRANSACTION_LOST`. The `ROLLBACK` could then be refused too, and its error would hide an
  earlier `OUTCOME_UNKNOWN`.

**What no server can mend.** The driver also drops its baton when its connection breaks or its own time-out passes. Its next request
then looks like any new client's. The manual says so.

**Two more ways in, closed later.** An independent test sent over 12 KiB of headers in the middle of a transaction. The edge stopped reading at
the limit, never saw the baton, and gave HTTP 400. `RefusedHead` now reads on to the end of a query's head that is too large or malformed, keeps only the
lines that frame the body, and lets the refusal see the body's start. And a refusal waited only 1 s for that start, so a few lost packets split the
transaction too. It now waits as long as any body may take, if the request names a `Content-Type`, as the driver's do.

One idea might reach broken connections as well: the driver keeps a `base_url` when it drops its baton, so a marked URL could stand for "in a
transaction". It was not built. That URL is absolute, and behind a proxy an edge may not know its own.

The script failed on 923f892 and passes with the fix. The tests of the two later cases failed without their fix; the first ones were not run without theirs.
