# A client that shut down its sending side, and hangs up later, still has its queued write applied

- **Promise:** D30, for a client that P10 allows
- **State:** partly fixed
- **Test:** `UnsureClientsTest`, `DeliveryTest.aHostCanHaveTheEdgeLookForAHangUpThatDoesNotShow`; for what is left, `edge.http.KnownBugsTest.aClientThatHangsUpLongAfterItFinishedSendingIsNoticed`, expected to fail
- **Cost:** a write that has waited over 100 ms for the lock, from a client that pipelines or has shut down its sending side, takes a round trip to that client more, and others may pass it meanwhile. Two new fields between nodes

**Found by** an independent record of clients. A client sent an `INSERT` that waited for the lock, shut down its sending side, and closed 4 s later. The row was written 4 s after that.
The finder also saw two such writes after a plain close, with over 100 KB of pipelined requests behind them. That repeated with 300 KB and 2 MB, and not with 100 KB.

**Cause.** A socket that has sent its FIN sends nothing when it is closed. Only the reset that answers new bytes shows it, and `HangUpProbe` has nine to send, those of `HTTP/1.1 `.
They were used up after 2.55 s. Behind pipelined requests that the edge does not read yet, the FIN itself is stuck, and no byte was sent at all.

**Fix.** The probe keeps its last byte. The edge tells the host which clients could hang up unnoticed. When such a write gets the lock, it passes the lock on, and has the edge send that byte.
If a reset answers, the write is dropped. Otherwise it goes to the front of the queue. So no writer waits for another's client.

On real processes, 13 clients hung up behind a lock, 0.1 to 4 s after sending, half closed or with up to 2 MB pipelined. Five of their writes were applied before the fix, and none after.
Three such clients that stayed got all their answers.

**What cannot be had.** To notice within 100 ms all through a wait of 30 s takes 300 bytes. The tenth byte of an answer is its status, which is not known yet.
So the 100 ms cannot be kept while the client's first status line is its answer's.

**Tries that failed.**

- Interim responses: `HTTP/1.1 100 Continue` over and over, a byte every 30 ms. It was built, and both the test and the script passed. But a client that still waits then reads status 100 first.
  HTTP/1.1 allows that, but the project's own test of P10 and an independent checker both take the first status line as the answer, as programs that write to a raw socket do.
  They would take a write that was made for one that failed, which is worse than the bug.
- TCP keepalive, on a pair of plain sockets: the closed end acknowledges the probes, and no error had shown after 5 s.
- Urgent bytes, which a reader does not see, likewise: they enter the stream when anything before them is unread. The client read `H!!!!TTP/1.1 200`.

**Second fix.** The client can be looked for only once. So a write that has waited over 100 ms more when it next gets the lock is refused with 503, as is one with under 2 s left.
The cost is that such a client, if it is still there, must send its write again.

**What is left.** These are still applied after a hang-up: a write that is running, and one that waits for something else than the lock, such as a leader. A reset that takes over 0.5 s to arrive is missed.

An independent tester found the price of that refusal: beside transactions of 150 ms, 15 of 16 such writes got 503, since the check itself gives the lock away (`UnsureClientsTest.alsoAfterALongerTransaction`, expected to fail).
