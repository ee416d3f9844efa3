# A drain ended a stream with stored SQL whose long statement had just finished

- **Promise:** D18, F21
- **State:** fixed
- **Test:** `StreamHandoffTest.theStreamOfARequestThatHasJustFinishedGoesAlong`
- **Cost:** a hand-over may wait one more round of the log

An independent check of clients' records found it. The stream's next request got `STREAM_EXPIRED`. Nothing was lost.

**Cause.** A request that has its answer waits for its quorum, and its stream is idle only after that. The hand-over went ahead in between, and sends only idle streams on.

**Fix.** It waits for a request whose stream has to be sent. The script and the test both failed without the fix.
