# A stopping edge exited under a WebSocket whose queries overlapped

- **Promise:** O14
- **State:** fixed
- **Test:** `SocketTest.atTheLastCallAnAnswerWaitsForTheQueryThatOverlapsIt`, `aStopBeginsNothingThatItsExitWillCutOff`, `soASocketThatIsNeverQuietGivesUpTheLockAndHearsWhatWasNotRun`
- **Cost:** in a stop's last 4 s, such a socket's answers can be 3 s late; one with open streams runs nothing new in the last second

An independent test of [the close at a stop](known-clean-restart-race.md) found it, and saw its script fail. Two callers with inserts of 0.8 s both lost their answers at the exit.

**Cause.** Answers were held for only 250 ms, so one caller sent its next query while the other's ran, and the socket was never quiet. The exit also lost what was being held.

**Fix.** At the last call, a socket with no open stream is held until nothing runs. Nothing is held in the last second before the exit. The script now passes.

**A second case.** A socket that always has a transaction open and another request waiting for its lock was never quiet. It was cut at the exit with no `hello_error`, and a `COMMIT` under way may have been applied.
Holding its answers would keep the lock's holder from finishing.

**Its fix.** In the last second, a socket with open streams sends no more requests to hosts, and its transaction with the write lock is rolled back. Once those under way are answered, it gets the `hello_error`.
New requests are held and not refused, or a caller that loops would fail hundreds of times. A request that runs past the exit is still cut, as over HTTP.

With twelve callers in write transactions on four sockets, the exit cut them before the fix, and one `COMMIT` that failed had been applied. After it, every error said that nothing was run, and none had been (one run each).
