# A keyed repeat inherited the 503 of a first request whose client had gone

- **Promise:** D9, D30, D6
- **State:** fixed
- **Test:** `WaitingRequestsTest.aRepeatOutlivesAFirstRequestWhoseClientHasGone`
- **Cost:** none

Found by an independent test of streams. A keyed write waited for the lock, and its client timed out and repeated it at once. The repeat got 503, with nothing broken.

**Cause.** The repeat was tied to the first request's outcome, and the watchdog dropped the first because nobody awaited it.

**Fix.** If the first fails with nothing applied, the repeat starts again by itself, in the time that it has left. The script failed on 923f892 and passes with the fix. The test fails without it.
