# A restart after slow clocks were put right expired history early

- **Promise:** U25, F2
- **State:** fixed
- **Test:** `CommitTimeTest.aRestartAfterSlowClocksArePutRightLosesNoHistory`, `CommitTimeTest.clocksThatAllGoBackAndReturnLoseNoHistory`
- **Cost:** After most of a shard's clocks have been set back and forth, history outstays its period by that much, or by one period at most

An independent test of this round's fixes found it. It is what was left of [the slow start](core3-slow-start-expires-history.md), and needs all of a shard's hosts to have been slow.

**Cause.** Only the slewed clock, which is in memory, held expiry back. The stored time leapt with the wall clock.

**Fix.** The stored time follows the wall clock back at once, and ahead only slowly. It governs expiry for a period after each jump ahead, as it did after a start.
That also covers clocks that all go back and return with no restart, a lone host's included.

`WrongClocksTest.anyWrongClocksExpireNothingEarly` guards it too, but its 25 seeds also pass without the fix.

What a host knew of its slow time [stayed with it](slow-clocks-then-new-hosts.md), until a later fix.
