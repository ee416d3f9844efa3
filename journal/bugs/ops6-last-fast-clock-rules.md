# The last of several fast clocks overruled two right ones

- **Promise:** C16, C17
- **State:** partly fixed
- **Test:** `WrongClocksTest.theLastOfSeveralFastClocksGivesNoWrongPast`, `theLastFastClockBesideASilentMemberGivesNoWrongPast`, `aSilentMemberThatWasPutRightStillCounts`; expected to fail: `clocksThatWereFastSinceTheirHostsStartedGiveNoWrongPast`
- **Cost:** While most clocks are behind a time that all had reached, commits are in doubt, and a restore to a moment between the two times gets 400. That includes two clocks that have wrongly gone back, together or in turn.

An independent test of clocks found it. Two clocks were 10 minutes fast, and one was put right. A branch from 3 s after a write got 200, and lacked the write.

**Cause.** `AgreedClock` remembered the last time that two clocks had agreed on, and took any clock behind it for wrong. That left the fast one as the only one to believe.

**Fix.** The remembered time follows the slowest clock that has not gone back, so a fast pair does not raise it past a right clock that answers.
If most clocks agree on a time behind it all the same, the whole span is in doubt, and stays so if one of them falls silent.

**A try that failed.** Keeping the exact answer for two clocks that restart slow, which `CommitTimeTest` asked for. They read just as if all three had been fast and two had been put right, so
one of the two cases would get a wrong past. That test now expects 400 within the span, and the history before it whole.

**A second fix, for a silent member.** One clock that went back beside a silent member was always taken for wrong. A host now remembers how far back it has seen each clock.
If one goes back to where another has been, the span is in doubt. That covers clocks that were seen to jump ahead, and a member that was put right before it fell silent. Its three cases failed without it.

**What cannot be told.** If the clocks were fast when their hosts started, and only one of those that answer is put right, every reading is the same as when one right clock goes wrong beside a silent member.
There C17 wants the exact answer, and `CommitTimeTest` asks for it. A 400 for both would take hours of history out of reach after one wrong clock, to guard against three.
It is a case of [most clocks being wrong alike](fast-leader-beside-silent-member.md), which no comparison of them can show.
