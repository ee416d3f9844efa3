# On a backed-up WebSocket, a read transaction expired while its answer waited

- **Promise:** D9, D20
- **State:** partly fixed
- **Test:** `SocketTest.aStreamWhoseAnswerWaitsBehindAnothersIsNeverIdleForLong`; for what is left, `e2e/known/streams8-answer-behind-backlog-expires.mjs`, expected to fail
- **Cost:** while a socket is backed up, each of its streams without the write lock sends an empty pipeline every 5 s

An independent test of [the fix for held requests](sql6-socket-backed-up-expires-reader.md) found it.

**Cause.** Only a stream with an unsent request was kept alive. One whose answer was queued behind another stream's counted as idle.

**Fix.** While a socket is backed up, all its streams without the write lock are kept alive.

**A try that failed.** Looking only when a stream is answered: the large answer is still being encoded then, so the socket is not yet backed up. The script and the test both failed with that.

**What is left.** The test passes with the fix, but the script still fails: its answer came after 16.5 s, and the transaction had expired. The likely cause, not checked, is that the
buffers between edge and client take megabytes, so the edge sees no backlog for the last seconds.
