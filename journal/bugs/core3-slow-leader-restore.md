# With a slow leader's clock, a branch had writes sent 0.6 s after its time

- **Promise:** C16, C20
- **State:** fixed
- **Test:** `CommitTimeTest`
- **Cost:** none

An independent test of the core found it in [the fix for skewed clocks](core-skewed-leader-restore.md). A leader that was 30 s slow dated commits by a lower bound of its peers' time, which advances at 80% between polls.

**Fix.** That bound only decides whether the own clock is wrong. The time itself advances at the full rate.

Set aside: an offset from the wall clock, as a fast leader has. When the slow clock is put right, commits would be dated 30 s ahead until the next poll.
