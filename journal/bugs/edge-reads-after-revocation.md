# Exports, dumps and cursors went on after a rotation, a block or a delete

- **Promise:** S7, C3, C12, B10
- **State:** fixed
- **Test:** `LongTransfersTest.aDownloadEndsWithItsDatabasesRotation`; `SocketTest.aCursorGivesNoMoreOnceItsDatabaseIsDeleted`
- **Cost:** a call to the leader every 500 ms of a download, and one for each later fetch of a WebSocket's cursor; a download breaks off if its token expires, or its leader is away for 30 s; not measured

Found by an independent test of the edge. Eight of nine such pairs were served whole, 2 s after the change.

**Cause.** Only the start of a download was checked, and a cursor's result lies at the edge, which asked nobody.

**Fix.** `Queries.recheck` checks the token, and the grant against the leader's record of the database. A download does that before its next piece once 500 ms have passed. A cursor does it for each fetch
that comes after its batch has run, and fetches that wait together share one check. What is already in the socket's buffers still arrives.

An empty query would have been a simpler check, but it is refused in quarantine, where an export must work.

The script failed on 923f892 and passes with the fix. The cursor's test fails without it.
