# At a drain, a request that wrote once and then read got 504, though it had finished

- **Promise:** D7, D9, F21
- **State:** fixed
- **Test:** `StreamHandoffTest.soIsItsAnswerThoughItHasOnlyOneCommit`
- **Cost:** a hand-over may wait one more round trip

An independent check of clients' records found it. The write was stored once, but its client was not told.

**Cause.** The commit was published before the request ended, so its receipt had no answer. The hand-over took a finished request with one commit for whole, and the leader stepped down while the answer waited for its quorum.

**Fix.** Such a request is half done until its answer has left. That came with [the fix for chained commits](streams6-chained-commit-unknown-at-stop.md), so only the finder saw the script fail. The test fails without it.
