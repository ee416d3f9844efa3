# A client that shut down its sending side, and hangs up later, still has its queued write applied

- **Promise:** D30, for a client that P10 allows
- **State:** fixed, but for a limit
- **Test:** `UnsureClientsTest`, `DeliveryTest`, `late-changes.test.ts`; for the limit, `edge.http.KnownBugsTest.aClientThatHangsUpLongAfterItFinishedSendingIsNoticed`, expected to fail
- **Cost:** a write that has waited or run for over 100 ms, from a client that pipelines much or has shut down its sending side, keeps the lock for one round trip to that client. Three new fields between nodes

**Found by** an independent record of clients. A client sent an `INSERT` that waited for the lock, shut down its sending side, and closed 4 s later. The row was written 4 s after that.
The finder also saw two such writes after a plain close, with over 100 KB of pipelined requests behind them. That repeated with 300 KB and 2 MB, and not with 100 KB.

**Cause.** A socket that has sent its FIN sends nothing when it is closed. Only the reset that answers new bytes shows it, and `HangUpProbe` has nine to send, those of `HTTP/1.1 `.
They were used up after 2.55 s. Behind pipelined requests that the edge does not read yet, the FIN itself is stuck, and no byte was sent at all.

**First fix.** The probe keeps its last byte. The edge tells the host which clients could hang up unnoticed. When such a write gets the lock, it passes the lock on, and has the edge send that byte.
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

It had two faults. A write that was running, or that waited for a leader, was still applied. And an independent tester found that beside transactions of 150 ms, 15 of 16 such writes got 503, since the check itself gave the lock away.

**Third fix.** Both faults came from looking at the wrong moment. The host now looks when the write is about to be published, whatever it waited for. The commit is staged meanwhile, so it keeps the lock and nothing can make it wait again.
The state `CheckingClient` and the refusal of a second wait are gone. A byte that is not acknowledged within 0.9 s now counts as a hang-up, where it used to count as a sign of life.

We had avoided keeping the lock, so that no writer would wait for another's client. But any open transaction does that for longer. The real danger is a queue of distant clients that each take a round trip, so the first look is made for all that wait, and the probe keeps four bytes in place of one.
A `BEGIN` commits nothing, so the edge itself looks before it passes on a late answer that holds the lock.

On real processes, two clients hung up 3 s into an insert of 11 s, one half closed and one with 480 KB pipelined. Both rows were written on 0.4.0, and neither is now. The tester's eight writes all get 200.

An independent tester then saw such writes applied after a failover, up to 375 ms after the hang-up. The edge's doubt reached only a host on its own node, since `Query` had no field for it, and no test had crossed nodes.
It has one now. A host of 0.4.0 ignores it, which does no new harm.

**What is left.** Such a request is not stopped within 100 ms. It runs to its end, and is then thrown away.
