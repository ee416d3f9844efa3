# A host that restarts with a nearly full disk is filled by the log that it missed, and stops

- **Promise:** O20, F3, F1
- **State:** partly fixed
- **Test:** `CatchUpRoomTest`; for what is left, `CatchUpRoomTest.aDeleteGetsThroughThoughTheQuorumNeedsAFullMember`, `aMemberThatTheQuorumNeedsTakesItAll` and `andDoesSoWithNoFreeByte`, expected to fail
- **Cost:** A shard that does not fit stays a copy short until there is room. If its quorum needs that copy, and under a quarter of the reserve is free, it takes no writes until then. Protocol 3 has four more fields.

An independent test of the core found it. A host's pressure is forgotten while it is down, so its shards grow, and it takes all of that on its return. No data is lost.
On a disk of 1 GiB with about 200 MiB free, 600 MB halted it in three runs and left 69 MiB in a fourth. A run that waited for 900 MB halted it too.

**Cause.** A snapshot's chunk was refused for room, but an append never was.

**Fix.** A follower that is short of room says how much it has, and its leader holds back a backlog that does not fit. It offers a snapshot instead, with its size. The follower keeps its state
and refuses until that fits, as it does after deletes. So a host with no room writes nothing for those shards, stays up, and is named in the status. Half a snapshot that has waited 30 s for room is dropped, since it hears of no deletes.

**Runs.** The first test was expected to fail before, and passes. The script's one run on the code before this fix broke in its own clean-up, with no verdict.

| Run with the fix | Result |
|---|---|
| The script | The host stayed up with 207 MiB free. |
| The same with 900 MB missed, the writers going on after the return, and then every database deleted | The host stayed up with 188 MiB free, and the status named it. The status was clean 20 s after the deletes. |

**Tries that failed.**

| Design | Outcome |
|---|---|
| The follower refuses committed entries when it is short of room | With another member down, the shard could not commit the deletes that make room. |
| Keep a dead host's pressure | Its shards are blocked for as long as it is down. |
| Hold the backlog back only inside the reserve, and then always send a snapshot | The host deleted four sound states for snapshots that barely fitted, and its disk swung down to nothing. A flush then failed, and [the store never resumed](store-never-resumes.md). |

**What is left.** A quorum that needs the held-back voter commits nothing, not even a delete, while under a quarter of that voter's reserve is free and no snapshot fits.
A log has no holes, so the voter can store the delete only after the backlog, for which it has no room. The window is shorter where there is a spare host, since [the placer replaces such a member](core8-added-host-never-relieves.md).

| Way | Why not |
|---|---|
| Send it the backlog all the same | That is the code before this fix. The three tests would pass, since a simulated disk takes any write, and a real host stops. |
| Have it drop its state and log, and store only new entries (on paper) | The shard would acknowledge writes while only one running host can serve them, and give up an older copy just when another is missing. It needs a new kind of member, and there was no time left to test one. |

Two of those three tests demand that a needed member with no free byte take 60% of its disk's size. The fix had changed them to leave it a quarter of the reserve. Both forms are now kept.
