# A client that left as it got the write lock kept it for 10 s

- **Promise:** D9, D20
- **State:** partly fixed
- **Test:** `DeliveryTest.aTransactionWhoseClientLeftAsItGotTheLockIsEnded` and `soIsOneWithAnIdempotencyKey`, `DeduplicatorTest.aStreamWhoseBatonATwinGotOutlivesTheLossOfTheFirstAnswer`; for what is left, `host.KnownBugsTest.aClientThatHasLeftKeepsNoWriteLock`, expected to fail
- **Cost:** one log entry for each such client

Known bug 5.12, which was reasoned and never seen. It has no script.

**Cause.** A host drops a waiting request whose client has gone, but asks only every 40 ms. If the request got the lock in between, its baton reached nobody.

**Fix.** An edge that gets an answer with the write lock for a client that has hung up settles the attempt, which ends its stream.
That includes a request with an `Idempotency-Key`. A receipt never has a transaction's baton, so only a repeat that joins the request while it runs can get it. The host knows of those, and then keeps the stream.
The last two tests failed without their parts of this.

**What is left, and why no fix is possible.** The lock stays until the idle limit of 10 s, as D20 says of any open transaction, if the client goes after it was sent an answer, or a 413 or 429.
Take two clients that got the same answer. One has gone. The other closes its connection, as HTTP allows, and sends its baton on a new one 9 s later, which D20 says must work.
Until then the server has seen the same bytes from both, so whatever frees the first one's lock sooner ends the second one's transaction. A WebSocket's streams do end with it.

Ending the stream at a 413 or 429 would cover those two cases. But the manual tells a client to send the same request again after a 429, so its baton must stay good.
