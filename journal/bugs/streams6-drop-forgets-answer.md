# Dropping a late commit left another client's request unanswered for good

- **Promise:** D9, D6, D24, C29
- **State:** fixed
- **Test:** `LateCommitsTest.anAnswerThatWaitsBehindALostCommitStillLeaves`
- **Cost:** none

An independent test of [that fix](late4-limit-ends-reads.md) found it, which had brought it. A client whose write was stored got 504 after 34 s, and its database could no longer move.

**Cause.** Answers are held in order of arrival, and not of the version that they await. The drop cleared them all, and ended only those that rested on the dropped commit.

**Fix.** The others are released.

The test's first draft got `SQLITE_CORRUPT`. It ran a second connection's SQL on the same thread from within the first one's statement, which the product never does.
