# One tenant's long script stalled its whole shard at a hand-over

- **Promise:** D9, F21, S15, S16
- **State:** fixed
- **Test:** `StreamHandoffTest.otherDatabasesDoNotWaitWithARequestThatIsHalfDone`
- **Cost:** a hand-over can wait for a request's whole time before it holds anything back

Found by an independent test of [an earlier fix](record2-script-torn-at-handover.md), before any release. While a drain waited for one account's migration, another's batches waited 3, 5 and 9 s, and about 350 got 429.

**Cause.** One gate held the whole shard while any request was half done, for a time that doubled.

**Fix.** The shard is held for 1.5 s at most. If a long request is still in the way, the gate opens, and the hand-over waits for a moment with none. Only if they follow each other with no gap are their own databases held, for a time that doubles.
No test covers that last stage.
