# A stopping edge exited under a WebSocket whose queries overlapped

- **Promise:** O14
- **State:** partly fixed
- **Test:** `SocketTest.atTheLastCallAnAnswerWaitsForTheQueryThatOverlapsIt`; for what is left, `aStopBeginsNothingThatItsExitWillCutOff`, expected to fail
- **Cost:** in a stop's last 4 s, such a socket's answers can be 3 s late

An independent test of [the close at a stop](known-clean-restart-race.md) found it, and saw its script fail. Two callers with inserts of 0.8 s both lost their answers at the exit.

**Cause.** Answers were held for only 250 ms, so one caller sent its next query while the other's ran, and the socket was never quiet. The exit also lost what was being held.

**Fix.** At the last call, a socket with no open stream is held until nothing runs. Nothing is held in the last second before the exit. The script now passes.

**What is left.** A socket that always has a transaction open and another request waiting for its lock is never quiet, and is cut at the exit with no `hello_error`; a `COMMIT` under way may have been applied.
Holding its answers would keep the lock's holder from finishing. Refusing new requests in the last seconds should make the outcome certain, and was not tried.
