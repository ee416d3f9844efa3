# Going over the storage limit ends other clients' streams

- **Promise:** B17, U14, D18, D19
- **State:** open
- **Test:** `e2e/known/late4-limit-ends-reads.mjs`, expected to fail
- **Cost:** none

An independent test of this round's fixes found it, too late in the session for a fix to be tested. It is new with [the second look at commits](record3-write-lands-after-block.md), which stays, since writes that land under a block are worse.

A large commit is being sent when its account goes over the limit. It is rightly dropped, and the database's read transactions and streams with state get `STREAM_EXPIRED`. Lone reads go on.

**Cause.** `DatabaseObject.Events.onRefused` stops the object, which clears all idle streams. By the code, a block, a rotation and a token's expiry do the same.

**To try.** Keep the streams that have seen nothing later than the last stored version.
