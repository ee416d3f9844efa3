# The last of several fast clocks overruled two right ones

- **Promise:** C16, C17
- **State:** partly fixed
- **Test:** `WrongClocksTest.theLastOfSeveralFastClocksGivesNoWrongPast`; expected to fail: `theLastFastClockBesideASilentMemberGivesNoWrongPast`
- **Cost:** While most clocks are behind a time that all had reached, commits are in doubt, and a restore to a moment between the two times gets 400. That includes two clocks that have wrongly gone back.

An independent test of clocks found it. Two clocks were 10 minutes fast, and one was put right. A branch from 3 s after a write got 200, and lacked the write.

**Cause.** `AgreedClock` remembered the last time that two clocks had agreed on, and took any clock behind it for wrong. That left the fast one as the only one to believe.

**Fix.** The remembered time follows the slowest clock that has not gone back, so a fast pair does not raise it past a right clock that answers.
If most clocks agree on a time behind it all the same, the whole span is in doubt, and stays so if one of them falls silent.

**A try that failed.** Keeping the exact answer for two clocks that restart slow, which `CommitTimeTest` asked for. They read just as if all three had been fast and two had been put right, so
one of the two cases would get a wrong past. That test now expects 400 within the span, and the history before it whole.

**What stays open.** If most were fast, and a host then hears only one right clock and one fast one, with no doubt in its memory, that reads just like one clock that has gone back
beside a silent member. The fast clock is believed until the third answers. Calling this doubt too was not tried: every clock that goes back beside a silent member would then get 400.
