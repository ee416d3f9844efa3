# On a backed-up WebSocket, a transaction that has only read expires

- **Promise:** D9, D20
- **State:** open
- **Test:** `e2e/known/sql6-socket-backed-up-expires-reader.mjs`, expected to fail
- **Cost:** none

An independent test of this round's fixes found it. Nothing is lost, and the client is told.

**Cause.** While a client has not taken a socket's answers, the edge sends on only the requests of a stream that holds the write lock. The 10 idle seconds apply to every transaction.

**To try.** Let any stream in a transaction go on, under one bound for the socket. The baton needs a mark for that.
