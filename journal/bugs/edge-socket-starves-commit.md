# Waiting writes on a WebSocket kept their own transaction's COMMIT from being read

- **Promise:** D9, S16, D20
- **State:** fixed
- **Test:** `SocketTest.butNotWhileTheLocksHolderHasYetToCommit`, `aStreamThatFailsWithTheLockGivesItUp`
- **Cost:** none

Found by an independent test of the edge. 18 inserts of 1 MB waited for a transaction on the same socket, which stood still until that expired.

**Cause.** Reading stopped at 16 MiB or 1,024 unanswered messages, and the `COMMIT` was behind them.

**Fix.** A baton now says that its stream has the write lock. The socket is read while such a stream has nothing under way. Past 48 MiB, its other streams' requests get `OVERLOADED`.
A stream that fails while it has the lock is also closed at its host, which used to keep the lock for 10 s.

The script failed on 923f892 and passes with the fix. The tests fail without it.
