# A keyed write ended its stream at a failover, and whenever it was repeated

- **Promise:** D17, D24
- **State:** fixed
- **Test:** `DeduplicatorTest.aStreamGoesOnFromTheAnswerToARepeat`
- **Cost:** none

Found by an independent check of clients' records. The answer had the baton "expired", and the stream's next request got `STREAM_EXPIRED`.

**Cause.** A stored answer can be given many times, and a live baton in it could have written as often.

**Fix.** Every leader now refuses a baton that has written ([history-baton-twice](history-baton-twice.md)), so the receipt keeps the real one. The script failed on 923f892 and passes with the fix. The test fails without it.
