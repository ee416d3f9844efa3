# A busy WebSocket with no open stream was cut at a clean stop, with no goodbye

- **Promise:** O14
- **State:** partly fixed
- **Test:** `SocketTest.soDoesOneWhoseQueriesOverlapWithoutEnd`; for what is left, `evenIfOneOfThemOutlastsTheStop` and `aRequestThatIsHeldBackBesideAnOpenCursorHearsThatItWasNotRun`, expected to fail
- **Cost:** no socket runs anything new in a stop's last second

An independent test of streams found it, as a gap in [an earlier fix](streams8-busy-socket-cut-at-stop.md). One socket of `@libsql/client`, with `concurrency` raised, carried an `INSERT` every 4 ms and a slow read every 300 ms.
It ended with 1006 at the exit, and once an `INSERT` that was cut had been applied.

**Cause.** Only a socket with open streams was kept from beginning requests in the last second. This client closes each stream as it opens it, and its callers do not wait for each other, so holding answers never quieted it.

**Fix.** Every socket is kept so. The test failed before that.

**Left.** A request that is still running at the exit leaves no moment at which the goodbye is true, so the socket is cut, and those held back do not hear that they were not run.
The script's reads can overload its host. With the fix it was cut in 2 of 3 runs, and no cut `INSERT` had been applied; in the one that was traced, reads had waited for 7 s. Without the fix it was cut in 2 of 3 too.
With reads of half the size it held both before and after, so only the unit test shows the gain.
Holding requests back from the last call on was not tried: it would fail callers that now get their answers.
