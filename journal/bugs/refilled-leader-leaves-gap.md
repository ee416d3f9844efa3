# A voter that was elected just after its snapshot left a gap in the backup

- **Promise:** O27, O30
- **State:** fixed, but for a limit
- **Test:** `LeaderLogTest.refilledMemberThatIsElectedAtOnceHasWhatTheBackupStillLacks`, `refillGoesOnAfterARestartBetweenItsSnapshotAndThoseEntries`, `RandomFaultsTest.staysSafeAndHealsWhileABackupLags`, `LeaderLogTest.refilledMemberThatIsShortOfRoomLeavesNoGapEither`, `refillWaitsForTheBackupIfThereIsNoRoomForWhatThatLacks`; for what is left, `refilledMemberWithNoRoomLeavesNoGapThoughTheBackupStaysAway`, expected to fail
- **Cost:** With a backup, a voter's refill also copies the log that the backup lacks: some seconds of it, or up to 512 MiB while the backup's store is down. A voter with no room for that log is refilled up to 10 s later, and a new leader keeps the log that it took over for 10 s, however full its disk. Not timed.

It was left by [the fix for drains](ops5-drain-leaves-gap.md), and found by reading. There is no script; the first test failed before the fix.
A voter is refilled by a snapshot, and its leader crashes before the backup has passed that. If the voter is elected, its log begins after the backup's end, so the history between them is lost, and the shard is uploaded whole again.

**Cause.** A snapshot replaced the log too, and a voter cannot be kept from winning: it may be the only one left with the last write.

**Fix.** The last chunk names the backup's end. The follower starts its log there, and ordinary appends fill it. The state counts only once the log has reached the snapshot's entry, so the voter then has what any other has.
Until then it is a replica with no state, as during the transfer. After a restart or a new leader, the next transfer finds the keys by their hashes. 300 random runs with a lagging backup passed.

**On a nearly full disk.** At first, a follower that was short of room got at most 8 MiB of that log, and otherwise the snapshot alone. Three changes followed, and their two tests failed before them.

1. It gets the log if that leaves half of its reserve free.
2. If not, the last chunk waits until the rest of the log fits, for the 10 s that a backup may lag.
3. A leader with a tight disk keeps only 32 MiB for the backup, so it would have cut that log as soon as it was elected. For its first 10 s, only its own entries count towards that bound.

**Not covered.** The backup is over 10 s behind, as when its store is down, and the disk has no room for what it lacks. The voter then gets the snapshot alone, and is only spared the hand-over.
It cannot store that log, and to wait longer would leave the shard a copy short, or without a quorum, for as long as the store is down.

| Other ways, on paper | Why not |
|---|---|
| Let it stand for election later | With the longest log it must win all the same, and the failover is slower. |
| Always hold the last chunk until the backup has passed | Each shard would be short of a copy for 4 s longer, and would hold a transfer's place meanwhile. |
| Send the entries in the snapshot's chunks | They would need flow control and storage of their own, which appends have. |
