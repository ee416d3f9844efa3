# A write that had waited committed after its client had gone or its token had died

- **Promise:** D30, S8 and S31
- **State:** fixed
- **Test:** `StillWantedTest`, `e2e/src/paused-edge.test.ts`, and `DeliveryTest.aLateReadIsNotShownToATokenThatHasDied`
- **Cost:** a write that comes over 100 ms late keeps the lock for a round trip to its edge. Each forwarded query has 9 more bytes.

**Found by** an independent tester of overload. On a full host, writes ran up to 34 s after their group's tokens had been rotated. Of 17 updates whose clients had hung up, all 17 later replaced a newer, confirmed value.

**Cause.** A host asked an edge about a request only after a wait at a gate, and while it waited for the lock or kept a worker. A forwarded query that had waited in the scheduler, or on a link, counted as new.
A commit that was staged for long was not checked for a hang-up either.

**Fix.** There is now one check, before a commit is published or an answer is shown: see [the design](../still-wanted.md).

**The same mistake elsewhere.** Reads had it too, in their objects and as lone reads. And an edge that had no current news of a group vouched for its tokens all the same, as it could just after a pause. It now says that it does not know yet.

A request can also wait before its edge. We paused an edge, sent an update, hung up, and wrote a newer value elsewhere. The edge then resumed and replaced that, over HTTP and over a WebSocket, even with the fix above.
It read the request before the FIN behind it, and so took it for a prompt one. Epoll reports that FIN with the request, so the edge now notes it first, and such a client is looked for before the commit.
That costs a write of a client that has only finished sending a round trip to it, with the lock held. A second tester found the same loss meanwhile, with a pause of 0.4 s.

A pause can also fall between epoll's report and the read, for each request of that turn. So a loop that has stood still dates its queries from before that, and the host asks about them.

**What is left.** A hang-up within 100 ms and two round trips of the commit can be missed, and so can one during a stall of up to 250 ms in the middle of a turn. A FIN that is still on its way cannot be seen at all.
