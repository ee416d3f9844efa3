# Usage by database fell in the wrong hours after a true jump of the clock

- **Promise:** U7, U9
- **State:** fixed
- **Test:** BillingTest.hoursFollowAJumpThatEveryClockHasMade
- **Cost:** If all of a shard's clocks jump ahead wrongly and come back, usage by database stays in the later hour until that comes.

It was known from the design (known bug 2.8). There is no script.

**Cause.** A shard's hour went by the clock of history, which follows a jump at one part in a hundred.

**Fix.** A jump that every member's wall clock has made counts at once, up to 1,000 hours, since old hours are given up by this clock. While a member is silent the slow rule holds.

Each test named above was seen to fail with the fix switched off.
