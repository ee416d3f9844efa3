# On a backed-up WebSocket, a keep-alive that was refused ended an idle stream

- **Promise:** D9, D20
- **State:** fixed
- **Test:** `SocketTest.aKeepAliveThatIsRefusedEndsNoStream`, `butOneThatFindsItExpiredIsTheLast`
- **Cost:** none

An independent test of [the keep-alives](streams8-answer-behind-backlog-expires.md) found it. It was a regression of 05f43793. The finder's script was lost. In a new one, a token expires
while a large answer is unread, and the client then renews it. Its idle stream got `STREAM_EXPIRED` before the fix, and goes on after it.

**Cause.** Any pipeline that failed ended its stream, so that later requests could not run outside their transaction. That included the empty ones, which the edge sends of its own accord.

**Fix.** A keep-alive that fails leaves the baton as it was, and is repeated after a second. Only `STREAM_EXPIRED` ends the stream. A baton works once, so keeping one that was spent is safe.
