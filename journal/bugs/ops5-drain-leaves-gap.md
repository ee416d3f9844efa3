# A plain drain left gaps in the backup

- **Promise:** O27, O30, F21
- **State:** fixed
- **Test:** `LeaderLogTest.newcomerLeadsOnlyOnceTheBackupHasPassedItsSnapshot`, `leaderThatStopsSoonAfterARefillLeavesNoGap`
- **Cost:** In a fleet with a backup, a newcomer gets its vote up to 4 s later, and 10 s later if the store is down.

An independent test of the operator's tools found it. After a host was replaced, each busy shard's backup lacked 0.8 to 3.3 s of history, and was uploaded whole again.

**Cause.** The newcomer's log began at its snapshot, and the backup ended up to 4 s before that. It was given the lead at once, so its uploader could not go on.

**Fix.** A follower reports where its log begins. While that is after the backup's end, the leader counts it as unfit, for 10 s at most. So it is neither promoted nor handed the lead.

**Safety.** Fitness decides only when a promotion or a hand-over happens, and a slow follower could always delay both.

**Not chosen.** Holding back the hand-over alone. A newcomer with a vote can also win an election, when the leader crashes.

A voter that is refilled keeps its vote, and needed [another fix](refilled-leader-leaves-gap.md).
