# A suspended machine carried out an expired change, or read under an expired lease

- **Promise:** C2, and reads are never stale
- **State:** fixed, but for a limit
- **Test:** `LateOrdersTest.anOrderExpiresWhileItsReceiversMonotonicClockStandsStill` and `andWhileItsSendersDoes`, `DatabasesTest.aChangeIsNotSentAfterItsEdgeHasSleptThroughItsTime`, `ReadRegionsTest.andThoughAllOfThemDo`
- **Cost:** When a wall clock jumps ahead, the changes that its node has under way can get 503 or 504, and its leases end early.

It was a documented assumption, and a review of the known bugs proposed the fix. It was shown in the simulator only, since no signal stops a process's monotonic clock.

**Cause.** Deadlines, orders, leases and a routing replica's age went by the monotonic clock alone, which may not count a suspension.

**Fix.** They also count what the wall clock has gained on that clock, from 0.2 s up. `SleepWatch` measures it, and `OwnClock` sums it for the times that go to another node.

**Left.** If both clocks stand still, the machine cannot know that time has passed.

**A second fix.** A request that lay unread in the edge's socket during the sleep looked fresh to the kernel, so nobody asked whether its client still waited. A connection that has lived through a sleep now always asks (`SenderTest`).
It does not also age the request, since that would refuse a sound change on every kept connection. So a client that gives up must close its connection.
