# A voter that was elected just after its snapshot left a gap in the backup

- **Promise:** O27, O30
- **State:** partly fixed
- **Test:** `LeaderLogTest.refilledMemberThatIsElectedAtOnceHasWhatTheBackupStillLacks`, `refillGoesOnAfterARestartBetweenItsSnapshotAndThoseEntries`, `RandomFaultsTest.staysSafeAndHealsWhileABackupLags`; for what is left, `LeaderLogTest.refilledMemberThatIsShortOfRoomLeavesNoGapEither`, expected to fail
- **Cost:** With a backup, a voter's refill also copies the log that the backup lacks: some seconds of it, or up to 512 MiB while the backup's store is down. Not timed.

It was left by [the fix for drains](ops5-drain-leaves-gap.md), and found by reading. There is no script; the first test failed before the fix.
A voter is refilled by a snapshot, and its leader crashes before the backup has passed that. If the voter is elected, its log begins after the backup's end, so the history between them is lost, and the shard is uploaded whole again.

**Cause.** A snapshot replaced the log too, and a voter cannot be kept from winning: it may be the only one left with the last write.

**Fix.** The last chunk names the backup's end. The follower starts its log there, and ordinary appends fill it. The state counts only once the log has reached the snapshot's entry, so the voter then has what any other has.
Until then it is a replica with no state, as during the transfer. After a restart or a new leader, the next transfer finds the keys by their hashes. 300 random runs with a lagging backup passed.

**Not covered.** A follower whose disk is short of room is sent only as much of that log as one that keeps up may lack. With more, it gets the snapshot alone, and is only spared the hand-over.

| Other ways, on paper | Why not |
|---|---|
| Let it stand for election later | With the longest log it must win all the same, and the failover is slower. |
| Hold the last chunk until the backup has passed | Each shard would be short of a copy for 4 s longer, and would hold a transfer's place meanwhile. |
| Send the entries in the snapshot's chunks | They would need flow control and storage of their own, which appends have. |
