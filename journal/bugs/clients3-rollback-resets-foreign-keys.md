# A lost transaction's ROLLBACK turned foreign keys on again

- **Promise:** D16, D17, P2
- **State:** fixed
- **Test:** `DeduplicatorTest.aLostTransactionsStreamGoesOnWithItsForeignKeysOrNotAtAll`, `TrackedTransactionsTest.theRollbackKeepsForeignKeysOffAndFreesTheLock`
- **Cost:** none

An independent test of clients found it. A migration turned foreign keys off, met a failover, rolled back and tried again. The driver went on in a new stream, so its `DROP TABLE` cascaded and deleted the child rows.

**Cause.** The edge answers such a `ROLLBACK` itself, and knew nothing of the stream's settings.

**Fix.** A transaction's baton is marked if foreign keys are off, and the `ROLLBACK` then gives the baton of a new stream that has them off. If the stream had temporary tables or another setting, the next statement
gets `STREAM_EXPIRED`, so that nothing goes on unawares without them.
