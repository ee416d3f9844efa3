# A host that restarts with a nearly full disk is filled by the log that it missed, and stops

- **Promise:** O20, F3, F1
- **State:** open
- **Test:** `CatchUpRoomTest.aBacklogThatDoesNotFitGivesWayToASnapshot`, expected to fail. The class's other tests hold today, and say what a fix must keep.
- **Cost:** none

An independent test of the core found it. A host's pressure is forgotten while it is down, so its shards grow, and it takes all of that on its return. No data is lost.
On a disk of 1 GiB with about 200 MiB free, 600 MB halted it in three runs and left 69 MiB in a fourth. A run that waited for 900 MB halted it too.

**Cause.** A snapshot's chunk is refused for room, but an append never is.

**Designs.** These were weighed against the code:

| Design | Outcome |
|---|---|
| The follower refuses committed entries when it is short of room | With another member down, the shard could not commit the deletes that make room. |
| Keep a dead host's pressure | Its shards are blocked for as long as it is down. |
| The follower reports its room. While the others are a quorum, the leader sends a snapshot instead of a backlog that does not fit | It was built and run, and not kept: see below. The receiver must also drop half a snapshot that waits for room, since that hears of no deletes. |

**The try that failed.** A follower that was into its reserve reported its room in each reply to a heartbeat. While the other voters were a quorum, the leader held back a backlog
of over two segments that would not fit twice, and sent a snapshot. A voter that the quorum needed always got the log. Half a snapshot that had waited 30 s for room was dropped.

| Run | Result |
|---|---|
| The script, waiting for 900 MB | The host stayed up while it was watched, with 420 MiB free. |
| The same, with the writers going on after the return, and then every database deleted | The host stayed up, and installed its four snapshots. Then its store ran out of room, and the status was not clean 120 s after the deletes. |
| 150 seeds of the simulator, and eight cases in `CatchUpRoomTest` | They passed. A simulated disk has the room that the test sets, so it shows nothing of this. |

In the second run, each compaction failed with "No space left on device", though 292 MiB were free between the tries. The store had waited for room for 105 s when the run ended, and it stops the node after 120 s.
Why a compaction needed that much was not found. The suspect is the deleted states and half snapshots that were still in its tables.
So the change seems only to put the halt off. It also deletes a sound state where the backlog might just have fitted. A fix must first show that a nearly full store can give back the room of a state that it drops.

The two runs of the script were made once each, before the third of these corrections, which a next try needs too:

- A new leader must count a follower as needed until it has heard from the others. Otherwise it may have the only other voter delete its state.
- A snapshot must always leave part of the reserve. A limit of half the earlier room is no limit on a full disk.
- A snapshot must wait until the other voters have proved alive (3 s). When one died just as the follower returned, the follower deleted its state, and had no room for the next.
