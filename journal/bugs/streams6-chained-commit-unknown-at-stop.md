# At a clean stop, a chained COMMIT that was stored got 504

- **Promise:** D7, D20
- **State:** partly fixed
- **Test:** `StreamHandoffTest.aRequestThatHasCommittedAndWaitsBehindAnIdleTransactionFinishesAtAStop` and `thoseThatHaveNoTimeToFinishStillTellOfTheirCommits`; for what is left, `StreamHandoffTest.aStopCutsNoRequestShort`, expected to fail
- **Cost:** a request that has committed and still runs in a stopping leader's last quarter second gets `SQLITE_INTERRUPT` for the rest, though it might just have finished

An independent test of [the fix for chained transactions](record5-chained-transactions-keep-lock.md) found it, which brought it. Nothing was lost or wrong.

**Cause.** The request publishes its `COMMIT` and queues for its next `BEGIN`. It cannot be sent again, and one that still waited when the leader went had no stored answer.
The queue moved only as each holder's next request came and ended its transaction. A hand-over also took such a request for whole once it had its outcome, though its answer still needed the leader.

**Fix.** Once transactions have had their time, a stopping leader ends the idle ones in a half-done request's database, so the queue moves at once. With a quarter second left it interrupts the requests that are still half done.
They answer with their commits' results and an error for every later statement, so none runs outside the transaction that failed to begin. The hand-over waits until such an answer has left.

The script and both tests failed without the fix.

**Set aside.** Interrupting alone would tear a script that only waits behind an idle transaction. Ending transactions alone passes one waiter every 5 ms, which is too few for a long queue.
