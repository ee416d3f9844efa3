# On a backed-up WebSocket, a read transaction expired while its answer waited

- **Promise:** D9, D20
- **State:** fixed
- **Test:** `SocketTest.aStreamWhoseAnswerWaitsBehindAnothersIsNeverIdleForLong`, `aStreamIsKeptUntilItsClientHasReadWhatTheNetworkTook`, `butNotForEverIfItAnswersNoPing`
- **Cost:** while a socket is backed up, each of its streams without the write lock sends an empty pipeline every 5 s; a ping for each MiB

An independent test of [the fix for held requests](sql6-socket-backed-up-expires-reader.md) found it.

**Cause.** Only a stream with an unsent request was kept alive. One whose answer was queued behind another stream's counted as idle.

**Fix.** While a socket is backed up, all its streams without the write lock are kept alive.

**A try that failed.** Looking only when a stream is answered: the large answer is still being encoded then, so the socket is not yet backed up. The script and the test both failed with that.

**A second cause.** That fix left the script failing in some runs. The kernels and proxies between edge and client take megabytes, so the edge saw no backlog for the last seconds.

**Its fix.** A ping follows each MiB that a socket writes, and its streams are kept alive until the pong, or for a minute (`Unread`). With a proxy that takes the whole answer at once,
the script failed before and holds after. The first version failed in one of two runs before, and held in one after.
