# Going over the storage limit ended other clients' streams

- **Promise:** B17, U14, D18, D19
- **State:** fixed
- **Test:** `LateCommitsTest.otherStreamsOutliveACommitThatIsLost` and `theNextCommitsTakeThePlaceOfOneThatIsLost`
- **Cost:** a deferred transaction that first reads while a large commit is being sent does not wait for it, so its later write gets `SQLITE_BUSY_SNAPSHOT`

An independent test of [the second look at commits](record3-write-lands-after-block.md) found it. A large commit was being sent when its account went over the limit. It was rightly dropped, and the database's read transactions and streams with state got `STREAM_EXPIRED`.

**Cause.** A published commit was thrown away by stopping its object. A block, a rotation, a token's expiry and a full disk did the same.

**Fix.** The head goes back to the last stored version, and only what has seen a later one is ended. Version numbers are then used again, so nothing is logged until the workers that read a dropped one have stopped.

Keeping the idle streams is not enough: one with a temporary table read at the head, and so came to rest on the commit. A request that cannot run afresh now reads the last stored version while the head may be dropped.

[Staging](../staged-commits.md) has since replaced this fix: no other request sees a commit that may be dropped.
