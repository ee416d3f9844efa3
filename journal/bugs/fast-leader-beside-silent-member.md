# A leader's clock that jumped ahead while a member was down gave a wrong past

- **Promise:** C16, C17
- **State:** fixed
- **Test:** `CommitTimeTest`, `WrongClocksTest`, `backup.upload.RestoreTest.timeThatAWrongClockLeavesInDoubtIsRefused`
- **Cost:** A host's first term after its start serves one round trip later, or 1 s if two clocks disagree and the third is silent. A doubtful commit makes restores to the time between the two clocks get 400.

The soak of seed 64 showed it once. A leader's clock was six hours ahead while another host was lost. A restore to a time after the first write got 200, and gave the empty database.

**Cause.** A commit's time was always one number, also when nothing could say which of two clocks was right. Each earlier fix chose a side for one more case, and was wrong in its mirror.

**Fix.** `AgreedClock` replaces the rules of `CommitClock` and `BirthClock`, and gives a span. A commit is dated by the span's end, so nothing expires early, and notes its start, so that a restore
within it gets 400, from the backup too. A commit needs a second member, and one of two clocks is right, so the span holds the true time. The monotonic clock and the last agreed time usually narrow it to a point.
A host dates nothing before its first comparison.

A doubt used to reach back to the commit before it, so the state before a doubtful `DELETE` could not have been restored. One that is known as the commit is made now starts at the span's start.

Of the 25 seeds of `WrongClocksTest` with one wrong clock, 11 gave a wrong past before the fix. `-DclockSeeds=N` runs more.

**Set aside, by reasoning.**
- Refusing a time only as the restore is asked for: the doubt is gone once the true time has passed the commit's date.
- Believing the monotonic clock over a jump ahead: after a laptop's sleep, commits would be dated hours early.
- Letting a minority keep up the last agreed time: a host that drifted while cut off would overrule its peers for good.

**Its limit.** Most clocks being wrong alike cannot be told from the truth, and moves a restore by that much.
