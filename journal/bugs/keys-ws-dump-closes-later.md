# A WebSocket's script that ended with a COMMIT lost its PRAGMA at a later close

- **Promise:** P1
- **State:** fixed
- **Test:** "has the socket's next request fail" in `e2e/src/api/sockets.ts`
- **Cost:** one more query before such a script

**Found by** a tester of foreign keys. The program awaited the script, closed the stream, and its `REPLACE` on a new one cascaded.

**Cause.** The host judges only a pipeline that has the close, and the edge did not know whether the database had tables. Any script of over 8 KiB passed for the same reason, since the edge does not read those.

**Fix.** The edge asks for a table in the same pipeline, ahead of the script. The baton then shows whether the keys are off.
