# A host that slept in the middle of a clock comparison backdated its commits

- **Promise:** C17, C21
- **State:** fixed
- **Test:** `CommitClockTest.anAnswerFromBeforeTheSleepBackdatesNothing`
- **Cost:** After its clock jumps ahead, a leader that most members do not answer holds its commits for 3 s, where it was 1 s. It could not commit them meanwhile.

The simulator's seed 91012 failed for another reason, and its replay showed a host that took the time to be 3.9 s earlier than it was.
A commit dated by that would be part of a restore to a moment before it was made. No seed got that far, and we have not shown it on real processes.

**Cause.** An answer is aged by the asker's monotonic clock, which had stood still. A silent member keeps a comparison open for 1 s, so the other's answer was from before the sleep.
It fitted the last verdict, the host's own clock seemed to have jumped, and the old answer won until the next comparison.

**Fix.** A comparison during which the host's own clock has jumped ahead decides nothing.

## The needless 400

Sixteen seeds, such as 28884 and 91012, had a branch from the past refused because "a clock jumped", though none had. A sleep looks like a jump ahead to the sleeper,
and the time that was jumped over stayed in doubt even when the members agreed. Each answer now says since when that clock has run steadily. If a member that agrees has counted the whole span, nothing is in doubt.
In 91012 no member answered in the first second, so the leader now asks again for up to 3 s. It also asks the commit's own shard, and not whichever the host compared last.

| Other ways, on paper | Why not |
|---|---|
| Drop the doubt whenever most members agree | If all clocks jump ahead together, a restore into the span would give another moment's state, where it now gets 400. |
| Use the reading that usage goes by, which follows a jump ahead only slowly | It shows no jump if all clocks go back and return. |

**Left.** If all members slept, or the first to answer has restarted since, the span is in doubt as before.
The second case is needless, since the comparison ends before the member that stayed up has answered. `CommitClockTest.norDoesItIfAMemberThatHasRestartedAnswersFirst` is expected to fail, and passes with the restart left out.
