# A keyed write that was repeated at once got 503

- **Promise:** D9, D6
- **State:** fixed
- **Test:** `WaitingRequestsTest.aRepeatOutlivesAFirstRequestWhoseClientHasGone`
- **Cost:** none

Found by an independent check of clients' records. The cause and the fix are those of [streams-keyed-retry-dropped](streams-keyed-retry-dropped.md). The script failed on 923f892 and passes with the fix.
