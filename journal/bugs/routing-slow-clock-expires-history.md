# A leader's clock that was behind for two seconds made history expire early

- **Promise:** U25, F2
- **State:** fixed
- **Test:** `HistoryTest.aLeadersSlowClockExpiresNothingEarly`
- **Cost:** Each host asks the members of one shard for the time every 2 s

An independent test of routing found it. A commit was stamped with the leader's clock alone, so it looked 50 s old, and the state before it expired.

`CommitClock` keeps the time that two of a shard's members have reached, and carries it forward on the monotonic clock. A commit gets that time if the
host's own clock is over 1 s behind it. That also covers a host that starts with a slow clock. The test failed without the fix, and the script holds.

Set aside, on paper: following every jump back only slowly, as `HistoryClock` follows jumps ahead. A clock that was a day ahead and is then put right would
stamp commits wrongly for 100 days, and restores would give old states with no error.

A fleet of one host has nobody to ask, and is covered only until its next reading.
