# One lost disk loses a whole shard, since both followers have deleted their states for snapshots

- **Promise:** B8, D1, F3, F10
- **State:** fixed
- **Test:** `SecondStateTest`. `RandomFaultsTest` checks `Redundancy` after every event, unless a disk has already been lost and not yet refilled.
- **Cost:** While one member has no sound state and another is away, the leader cuts no log, and the absentee keeps its vote. A second full member waits for the first one's snapshot. No format changes.

An independent tester of the core found it, on real processes. Release 0.4.0 has it too: the tester's script lost the shard there in its one run.

1. Follower A restarted with a nearly full disk, and deleted its state for a snapshot that took 30 s.
2. Follower B was down for 12 s. A's log made the quorum, and the leader cut its log past B.
3. B returned, and deleted its state for a snapshot too.
4. The leader's disk was lost. No state was left, and the override founded the shard empty.

**Cause.** A follower deletes its state when it lacks a committed entry, on the assumption that those who committed it have states. A voter that waits for a snapshot has none.
The refill of a damaged copy opens the same window, with no full disk. So does the removal of B.
The [member with only a log](core5-catch-up-overfills-disk.md) had brought guards against parts of this, and they were taken out with it.

**Fix.** A state is given up only for entries that [a quorum of sound copies](../whole-quorum.md) has. That bounds both the cut of the log and the snapshot that replaces a log.
Two of the old guards are back. No voter is removed unless two sound copies stay. And an override joins a bare log to a state whose *log* reaches it, though that copy has forgotten how far it was committed.

**Runs.** Seven of the eight new cases failed without the fix. The eighth shows that the log is cut again afterwards. One of 40 seeds of the new random variant failed without it, and none of 640 with it.
The six older variants passed 240 seeds each under the new check. The tester's script held in its one run.

**What is left.** A leader of release 0.4.0 does not follow the rule. And a copy that is lost or damaged *after* the log was cut past the third member leaves only the leader's, until a snapshot ends. To lose that disk too is a second fault.
