# A write that had waited committed after its client had gone or its token had died

- **Promise:** D30, S8 and S31
- **State:** fixed
- **Test:** `StillWantedTest`, and `DeliveryTest.aLateReadIsNotShownToATokenThatHasDied`
- **Cost:** a write that comes over 100 ms late keeps the lock for a round trip to its edge. Each forwarded query has 9 more bytes.

**Found by** an independent tester of overload. On a full host, writes ran up to 34 s after their group's tokens had been rotated. Of 17 updates whose clients had hung up, all 17 later replaced a newer, confirmed value.

**Cause.** A host asked an edge about a request only after a wait at a gate, and while it waited for the lock or kept a worker. A forwarded query that had waited in the scheduler, or on a link, counted as new.
A commit that was staged for long was not checked for a hang-up either.

**Fix.** There is now one check, before a commit is published or an answer is shown: see [the design](../still-wanted.md).

**The same mistake elsewhere.** Reads had it too, in their objects and as lone reads. And an edge that had no current news of a group vouched for its tokens all the same, as it could just after a pause. It now says that it does not know yet.
