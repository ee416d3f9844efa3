# Abandoned HTTP/1.0 dumps kept an edge's places for transfers

- **Promise:** P25, D9, S15
- **State:** fixed
- **Test:** `HttpServerTest.aDownloadWhoseClientLeftBeforeItBeganIsClosed`
- **Cost:** none

Found by an independent test of the edge. After eight such hang-ups, every upload and dump got 429 until a restart.

**Cause.** Setting `SO_LINGER` on the closed socket threw, a future swallowed that, and the download was never closed.

**Fix.** The option is set only on an open socket, and an exception while a response is begun is logged and closes the connection. The script failed on 923f892 and passes with the fix. The test fails without it.
