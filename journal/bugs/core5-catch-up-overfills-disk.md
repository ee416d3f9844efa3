# A host that restarts with a nearly full disk is filled by the log that it missed, and stops

- **Promise:** O20, F3, F1
- **State:** open
- **Test:** `CatchUpRoomTest.aBacklogThatDoesNotFitGivesWayToASnapshot`, expected to fail. The class's other tests hold today, and say what a fix must keep.
- **Cost:** none

An independent test of the core found it. A host's pressure is forgotten while it is down, so its shards grow, and it takes all of that on its return. No data is lost.
On a disk of 1 GiB with about 200 MiB free, 600 MB halted it in three runs and left 69 MiB in a fourth. A run that waited for 900 MB halted it too.

**Cause.** A snapshot's chunk is refused for room, but an append never is.

**No fix has been run.** These were weighed against the code:

| Design | Outcome |
|---|---|
| The follower refuses committed entries when it is short of room | With another member down, the shard could not commit the deletes that make room. |
| Keep a dead host's pressure | Its shards are blocked for as long as it is down. |
| The follower reports its room. While the others are a quorum, the leader sends a snapshot instead of a backlog that does not fit | It looks sound. The receiver must also drop half a snapshot that waits for room, since that hears of no deletes. |
