# Over HTTPS, a paused edge carried out a delete whose client had given up

- **Promise:** B8, C2
- **State:** fixed
- **Test:** `e2e/src/late-changes.test.ts`, "is no younger for the bytes that follow it"
- **Cost:** each loop that serves clients wakes 10 times a second. A change that is followed by other bytes counts as up to 0.2 s older than it is, or as old as the loop's stall.

Found by an independent test of the core. The delete was 4 s old when the edge woke, and destroyed a later database of the same name.

**Cause.** A request's age was the time since the kernel had last received any data. The `close_notify` with which the client gave up is data. So is a pipelined request.

**Fix.** If anything follows a change that is not [known to be fresh](core3-retransmitted-delete.md), it is dated from when its loop is last known to have read its sockets
(`edge/http/Pulse`). Probing the client is not enough: one that calls Node's `end()` still acknowledges bytes, just as one that waits does.
Dating it from the connection's last answer would have refused every half-closing client on a connection that had been idle.

The script failed before the fix, and holds with it. So does `edge-tls-half-close`.
