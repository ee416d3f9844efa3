# A WebSocket with a large answer unread did not send its transaction's COMMIT

- **Promise:** D9, D20
- **State:** fixed
- **Test:** `SocketTest.butTheLocksHolderCommitsBehindALargeAnswer`, `whileItsOwnAnswersStayBounded`
- **Cost:** a socket that is backed up may hold 1 MiB and one pipeline's answer more

A lead of an independent test. While a client had over 1 MiB of answers still to take, none of its streams sent anything to a host. A `COMMIT` that had reached the edge in time waited there,
and on a slow link its transaction expired, having kept the write lock for 10 s.

**Fix.** The stream that has the write lock goes on, until it has itself added 1 MiB of answers. Without that bound, a transaction of many large reads would fill the edge's budget and have its socket closed, where it is now paced.

A client that waits for an answer before it sends `COMMIT` still waits behind the large one: a socket has one order.

Both tests fail without the fix. On a real cluster, with 20 MB unread for 14 s, the `COMMIT` got `STREAM_EXPIRED` before it, and succeeded after.
