# A delete that the network held up destroyed a later database

- **Promise:** B8, C2
- **State:** fixed
- **Test:** `e2e/src/late-changes.test.ts`, "is not made for a client that has closed its socket"
- **Cost:** a change on a connection that has been idle for 0.5 s, or has lost a packet, waits for a round trip to its client, and for that one's delayed ACK (40 ms on Linux). Not measured.

Found by an independent test of the core. A client's packets were dropped. It closed its socket, deleted the database elsewhere and made a new one.
Then its kernel retransmitted the first delete.

**Cause.** A change's time ran from when its bytes reached the edge's machine, and nothing asked whether its client was still there.

**Fix.** `edge/http/Sender`. A request follows the connection's last answer or its handshake. If that was under 0.5 s ago, the change is decided within 2.8 s of being
sent. Any other change waits until the client's kernel has acknowledged the first byte of the answer (`SIOCOUTQ` is 0). A closed socket resets instead, and one that is cut off
says nothing. A client that has only shut down its sending side acknowledges, so P10 holds.

**Considered, and not built.**
- Refusing a change whose input has ended breaks P10, and misses a request that arrives ahead of its FIN.
- Waiting for `HangUpProbe` to find a reset: no reset so far proves nothing.
- `tcp_info`'s `unacked` is also 0 for a byte that could not be sent.

**What no server can do.** The manual said that a change with no answer for 3 s comes before every later one or not at all. Take two clients whose sockets are open. One sent its
request just now; the other 4 s ago, into a network that held it, and no longer looks for the answer. The edge gets the same packets from both, and must serve the first.
The same goes for a client that closes just after it has acknowledged the byte, and for a proxy that keeps its own connection open. So the manual now counts the 3 s from the close.
A first try with an `Idempotency-Key` needs no clock at all.

The script failed before the fix, and holds with it.

**Its test failed once,** at a load of 40. By the code, the node must have read the request while its client was still there: `SIGSTOP` returns before the threads have stopped. The test now waits until they have.
