# Half an emoji in a cursor closed the whole WebSocket

- **Promise:** P7
- **State:** fixed
- **Test:** `SocketTest.orItsOwnCursor`
- **Cost:** none

Found by an independent test of the edge. The `open_cursor` failed alone, but the `fetch_cursor` behind it was taken for a breach of the protocol, since no such cursor
was known. The cursor is now noted as refused, and its fetches get the same error.
