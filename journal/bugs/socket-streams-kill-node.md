# Idle streams and cursors of WebSockets ended the edge

- **Promise:** It is the database that took it that goes without
- **State:** fixed
- **Test:** `SocketWeightsTest`
- **Cost:** One database can keep about 120,000 streams open on an edge

The tester of limits opened 1,000 streams on each of 4,900 sockets. A study of memory then found that each cursor keeps the token that opened it, so that 140 sockets did the same.

**Cause.** Streams, cursors, refusals and tokens were free, and stored SQL counted only its length.

**Fix.** `Belongings` charges for each. A token is charged while the socket, a request or a cursor has it. The test found two more: hash tables and a stream's queue kept their largest size after the client had closed everything.
