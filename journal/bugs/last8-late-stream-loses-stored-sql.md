# At a clean stop, a request that finished late left its stored SQL behind

- **Promise:** D18
- **State:** fixed
- **Test:** `StreamHandoffTest.andItsStoredSqlStillGoesAlong`
- **Cost:** such a stop's hand-over takes one more round trip

It was a lead from a reading of the code. The test showed it, and failed before the fix: the stream's next request got `STREAM_EXPIRED`. It was not run on real processes.

**Cause.** A leader that is short of time sends its idle streams to its successor first, and then lets the half-done requests finish. The streams that those left were never sent.

**Fix.** It sends them too, once those requests have ended.
