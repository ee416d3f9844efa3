# A leader's clock that jumps ahead while a member is down gives a wrong past

- **Promise:** C16, C17
- **State:** open
- **Test:** `CommitTimeTest.aLeadersJumpAheadWhileAMemberIsDownGivesNoWrongPast`, expected to fail
- **Cost:** none

The soak of seed 64 showed it once, too late in the session for a fix to be tested. A leader's clock was six hours ahead while another host was lost. A restore to a time after the first write got 200, and gave the empty database.
F20 excuses that under a clock's jump, but C17 promises 400, and `known-errors` objected to the read that followed.

**Cause.** It takes two other members to show that a clock is fast, so the commits were dated six hours ahead. The doubt is noted only once the clock goes back.

**To try.** Refuse a time that falls before a commit which is dated ahead of another member's clock.
