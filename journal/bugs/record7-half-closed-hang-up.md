# A client that shut down its sending side, and hangs up later, still has its queued write applied

- **Promise:** D30, for a client that P10 allows
- **State:** open
- **Test:** `edge.http.KnownBugsTest.aClientThatHangsUpLongAfterItFinishedSendingIsNoticed`, expected to fail
- **Cost:** none

**Found by** an independent record of clients. A client sent an `INSERT` that waited for the lock, shut down its sending side, and closed 4 s later. The row was written 4 s after that.
The script fails. The finder also saw two such writes after a plain close, with over 100 KB of pipelined requests behind them. That was not reproduced or looked into.

**Cause.** A socket that has sent its FIN sends nothing when it is closed. Only the reset that answers new bytes shows it, and `HangUpProbe` has nine to send, those of `HTTP/1.1 `.
Their gaps pass 100 ms after 0.15 s, and they are used up after 2.55 s.

**What cannot be had.** To notice within 100 ms all through a wait of 30 s takes 300 bytes. The tenth byte of an answer is its status, which is not known yet.
So the 100 ms cannot be kept while the client's first status line is its answer's.

**Tries that failed.**

- Interim responses: `HTTP/1.1 100 Continue` over and over, a byte every 30 ms. It was built, and both the test and the script passed. But a client that still waits then reads status 100 first.
  HTTP/1.1 allows that, but the project's own test of P10 and an independent checker both take the first status line as the answer, as programs that write to a raw socket do.
  They would take a write that was made for one that failed, which is worse than the bug.
- TCP keepalive, on a pair of plain sockets: the closed end acknowledges the probes, and no error had shown after 5 s.
- Urgent bytes, which a reader does not see, likewise: they enter the stream when anything before them is unread. The client read `H!!!!TTP/1.1 200`.

**Not tried.** Keeping a byte for the moment that the write gets the lock would stop this write, though not within 100 ms, and not one that is running. The leader would have to hold
the database's write lock, idle, for a round trip to the client, or 2 s if that is silent, so each such client would stall the other writers.
