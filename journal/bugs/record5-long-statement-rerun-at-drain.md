# A drain runs a long single statement again with too little time

- **Promise:** D9, F21, U19
- **State:** partly fixed
- **Test:** `StreamHandoffTest.aSingleStatementThatHasRunForLongIsWaitedFor` and `aStatementThatIsSentAgainWithTooLittleTimeIsNotBlamed`; for what is left, `soAreThoseThatLeaveNoGap`, expected to fail
- **Cost:** a planned change of leader can start `request_millis` later

Found by an independent check of clients' records. A `SELECT` of 22 s met a drain after 18 s, started again with 13 s left, and got `SQLITE_INTERRUPT`.

**Cause.** A hand-over did not wait for simple requests, and their edge sends them again under their first deadline.

**Fix.** A hand-over first waits for a moment when none has run for a second. One that still runs out of a shortened time gets 503, which does not blame the statement.

**What is left.** If such statements overlap for all of `request_millis`, the leader changes under one, and it gets that 503 unless it fits. The finder's script does that.
Holding new ones back does not help, by the arithmetic: with two clients 11 s apart, a statement of 22 s waits 11 s, and every call must be answered within 35 s. 
A prototype that goes as the oldest statement ends, when the least work is lost, was run once. It showed nothing, since the script's statements took only 14 to 22 s in that run.
It was dropped by the same arithmetic: the other statement has then run for 11 s, and needs 22 s more of its 33 s. With more clients, more is lost.

The old leader could finish its reads after it has stepped down. That was weighed against the code, and not built. The new leader knows nothing of such a read, so it may trim the history that the read needs,
a drain removes the replica under it, and a rotation, `block_reads` or a delete would no longer end it. That risks wrong answers to spare a 503.
