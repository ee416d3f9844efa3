# With a leader's wall clock steadily off, a restore to a time gave another state

- **Promise:** C16, C17, C20
- **State:** fixed
- **Test:** `HistoryTest.aLeaderWhoseClockIsOffTimesCommitsByItsPeers`
- **Cost:** Nothing beyond [routing-slow-clock-expires-history](routing-slow-clock-expires-history.md)

An independent test of the core found it in the round's first session. Commits were timed by the leader's clock alone.

`CommitClock` already covered a clock that is behind. It now also takes off what the clock is ahead of two others. It keeps that as an offset from the wall clock, and not as a time that
the monotonic clock carries on: after a laptop's sleep, that would time commits hours early. The test's fast case failed before the fix.

A clock that is under 1 s off, or two of three that are wrong alike, still move a restore by that much.
