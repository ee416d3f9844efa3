# The last of several fast clocks overruled two right ones

- **Promise:** C16, C17
- **State:** fixed, but for a limit
- **Test:** `WrongClocksTest.theLastOfSeveralFastClocksGivesNoWrongPast`, `theLastFastClockBesideASilentMemberGivesNoWrongPast`, `aSilentMemberThatWasPutRightStillCounts`, `clocksThatWereFastSinceTheirHostsStartedGiveNoWrongPast`, `clocksThatWereSlowSinceTheirHostsStartedGiveNoWrongPast`, `aRefusalForClocksThatDisagreeEndsOnceMostAgree`, `rightClocksBesideASilentMemberRefuseNoTime`; `BirthTimeTest`, `ClockDoubtsTest`; expected to fail: `clocksThatAreAllFastAlikeGiveNoWrongPast`
- **Cost:** While most clocks are behind a time that all had reached, commits are in doubt, and a restore to a moment between the two times gets 400. That includes two clocks that have wrongly gone back, together or in turn. While a clock has jumped and no third can outvote it, a restore to a time near a commit gets 400 too.

An independent test of clocks found it. Two clocks were 10 minutes fast, and one was put right. A branch from 3 s after a write got 200, and lacked the write.

**Cause.** `AgreedClock` remembered the last time that two clocks had agreed on, and took any clock behind it for wrong. That left the fast one as the only one to believe.

**Fix.** The remembered time follows the slowest clock that has not gone back, so a fast pair does not raise it past a right clock that answers.
If most clocks agree on a time behind it all the same, the whole span is in doubt, and stays so if one of them falls silent.

**A try that failed.** Keeping the exact answer for two clocks that restart slow, which `CommitTimeTest` asked for. They read just as if all three had been fast and two had been put right, so
one of the two cases would get a wrong past. That test now expects 400 within the span, and the history before it whole.

**A second fix, for a silent member.** One clock that went back beside a silent member was always taken for wrong. A host now remembers how far back it has seen each clock.
If one goes back to where another has been, the span is in doubt. That covers clocks that were seen to jump ahead, and a member that was put right before it fell silent. Its three cases failed without it.

**A third fix, for clocks that were wrong from their hosts' start.** If only one of those that answer is put right, every reading is the same as when one right clock goes wrong beside a silent member.
So the leader now refuses a time that the two clocks could answer differently: one with a commit as near as they are apart. Nothing is stored, so the refusal ends once most clocks agree,
and one wrong clock takes no history out of reach for good. It needs two readings over 1 s apart, which right clocks do not give. A clock that was outvoted before the third fell silent does not count.
Four cases failed without it. On a real cluster, a branch that lacked a write now gets 400.

**A fourth fix, for a shard whose clocks are all wrong.** A review pointed out that other nodes can contradict them. Each host poll now tells the sequencer's time. A host that disagrees asks the four farthest hosts,
and if one bears the sequencer out, it refuses in the same way. The test is `BirthTimeTest.aRegionWhoseClocksAreAllFastGivesNoPastWhileOthersContradictThem`.
The doubt was not stored, since two wrong clocks elsewhere would then put a right shard's history out of reach for good. So once the clocks were put right, a restore into that span gave another moment.

**A fifth fix stores it only for the side that was wrong.** When the dispute ends, the monotonic clock shows which side has come round to the other. If it was the members, each host kept the span on its disk, and went on refusing times in it that are near a commit.
A dispute of under 4 s leaves nothing, since a host that has just started or woken has one by itself. The tests are `BirthTimeTest.norOnceTheyHaveBeenPutRight`, which failed without it, and `butClocksElsewhereThatWereWrongLeaveNoDoubt`.

**A sixth fix puts the doubt in the shard's log,** since that note was lost by a reboot that put the clocks right, and reached neither other hosts nor the backup. [The design](../clock-doubts.md) has a file of its own. Usage still lands in the wrong hour.

**What cannot be told.** While every host's clock agrees on a wrong time, every reading is that of right clocks at another time, so a refusal would hit every fleet. Commits of that time keep their wrong dates,
also those from while one clock disagreed. Only a clock outside the fleet could show it.
