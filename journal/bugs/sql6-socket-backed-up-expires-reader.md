# On a backed-up WebSocket, a transaction that had only read expired

- **Promise:** D9, D20
- **State:** fixed
- **Test:** `SocketTest.aStreamThatIsHeldBackIsNeverIdleForLong`
- **Cost:** an empty pipeline every 5 s for each stream that is held back

An independent test of this round's fixes found it. Nothing was lost, and the client was told.

**Cause.** While a client has not taken a socket's answers, the edge sends on only the requests of a stream that holds the write lock. The 10 idle seconds apply to every transaction.

**Fix.** For a stream whose requests it holds back, the edge sends an empty pipeline at half the idle limit. A stream with the write lock is treated as before, since other writers wait for it.
The script and the test failed without the fix.

**Set aside.** Letting every transaction go on under one bound for the socket. One reader's large answer would use the bound up, and the others would expire as before.
