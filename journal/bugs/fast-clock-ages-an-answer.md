# A fast monotonic clock dated commits late, and a branch from the past lacked confirmed writes

- **Promise:** `restores`
- **State:** fixed
- **Test:** `CommitClockTest.aFastMonotonicClockDatesNoCommitLate`, which was 38 ms off before. Seed 2028142 fails at 3d7ab919, and passes with the fix.
- **Cost:** none

The simulator showed it in one of 30,000 seeds. A branch for the time 5.625 s lacked a write that had been confirmed at 5.611 s. No wall clock was wrong, and the source lost nothing. It has not been shown on real processes.

**Cause.** One member was cut off, so the leader's comparison of clocks was judged a second time, 0.64 s after the other member's answer. `AgreedClock` ages an answer by the asker's monotonic clock, which ran about 3% fast.
So the answer seemed to be 20 ms ahead, and it bore out the leader's own fast count. The allowed error was 4 ms, since it covers the answer's way and not its age. The leader then added 20 ms to its right wall clock.
The code of 0.5.0 is the same.

**Fix.** Once most clocks have agreed, a comparison settles again only if a new answer has come. The second judgement had no new facts, and only an older answer.

**A try that was not landed.** The allowed error grew by a fifth of each answer's age. The tests of clocks passed, and so did a new one, which without it was 38 ms off. No seeds ran with it. On paper it could drop a true correction of under 200 ms while a member is silent.
