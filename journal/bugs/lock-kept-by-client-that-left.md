# A client that left as it got the write lock kept it for 10 s

- **Promise:** D9, D20
- **State:** partly fixed
- **Test:** `DeliveryTest.aTransactionWhoseClientLeftAsItGotTheLockIsEnded`; for what is left, `host.KnownBugsTest.aClientThatHasLeftKeepsNoWriteLock`, expected to fail
- **Cost:** one log entry for each such client

Known bug 5.12, which was reasoned and never seen. It has no script.

**Cause.** A host drops a waiting request whose client has gone, but asks only every 40 ms. If the request got the lock in between, its baton reached nobody.

**Fix.** An edge that gets an answer with the write lock for a client that has hung up settles the attempt, which ends its stream.

**What is left.** In three cases the lock stays until the idle limit of 10 s, as D20 says of any open transaction. No fix was tried, since each would end the transaction of a client that follows the manual:
- after a 413 or 429, when the client may send its baton again;
- with an `Idempotency-Key`, when a repeat may still fetch the baton;
- when the client goes after its answer was sent.
