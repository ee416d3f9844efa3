# One clock that was under a second off gave a wrong past

- **Promise:** A branch from a past time has every write that was acknowledged before that time, and none that was sent after it
- **State:** fixed, but for a limit
- **Test:** `WrongClocksTest.oneClockThatIsUnderASecondOffIsCorrectedByTheOthers` and `andOneThatHasJustBeenSetByALittle`
- **Cost:** A commit waits for a round trip to a member if its leader's two clocks have parted by over 10 ms since the last comparison.

An independent tester of the core found it. A leader's clock was steadily 0.9 s ahead. A branch from 600 ms after a write's answer got 200, and lacked the write.

**Cause.** A host used its own clock whenever that was within a second of the others', although they agreed with each other to a millisecond.

**Fix.** Each comparison now leaves a correction, which brings the host's clock to the two that are nearest each other. It is dropped if the round trips could explain it, so right clocks are left alone.
Taking the peers' time outright was set aside, since a comparison is first judged on one answer, and between comparisons that time drifts with the monotonic clock.

That first fix made a new bug, which another tester found: once the clock was put right, its correction lasted until the next comparison. A host now notices such a step against its monotonic clock, and counts by that one until it has compared again.

**A third fix.** The monotonic clock may err by a fifth, so a step of under 0.5 s could go unnoticed until the next comparison, 2 s later. One machine cannot tell such a step from a monotonic clock that runs fast, but a member can.
The time is now provisional once the two clocks have parted by 10 ms, so the commit waits for a comparison. The host then goes by its monotonic count only if the member's answer fits that and not its wall clock.
That fix at first left the whole wait in doubt, so a comparison of 1.5 s made a later branch get 400. The simulator's seed 801382 showed it (`CommitClockTest.norDoesASmallStepWhoseComparisonIsSlow`).

**The limit.** A reading is only as exact as half of its round trip, so no comparison shows a smaller error. If a clock errs steadily while the third member is silent, the two cannot tell which is right, and a difference of under a second is not recorded as a doubt.
