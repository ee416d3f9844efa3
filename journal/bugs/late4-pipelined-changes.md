# Pipelined changes get 503 after about the 50th

- **Promise:** D9
- **State:** open
- **Test:** `e2e/known/late4-pipelined-changes.mjs`, expected to fail
- **Cost:** none

An independent test of this round's fixes found it, too late in the session for a fix to be tested. It is new with [the check that a client still waits](core3-retransmitted-delete.md).

Of 100 creates that are written at once to one connection, about 55 are made, and the rest are refused cleanly.

**Cause.** With a backlog, each waits 40 ms for the client's delayed ACK, and all are dated from when the backlog began.

**To try.** Let one acknowledged byte vouch for the next 0.5 s of the requests that had been read by then.
