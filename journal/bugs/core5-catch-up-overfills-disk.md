# A host that restarts with a nearly full disk is filled by the log that it missed, and stops

- **Promise:** O20, F3, F1
- **State:** partly fixed
- **Test:** `CatchUpRoomTest`, with cases that are expected to fail
- **Cost:** A shard that does not fit stays a copy short until there is room. If its quorum needs that copy, it commits nothing. Protocol 3 has four more fields.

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

**The second fix, which was undone.** A quorum that needed the held-back voter committed nothing, not even the deletes that make room. Sending it the backlog all the same stops a real host.
It now deletes its state, and its log goes on from the snapshot that it refused. That needed no new kind of member, since one that waits for a snapshot already has a log and no state.

The entries that it skips were committed without it, so both other voters have them. If the leader's disk is lost next, the absent voter's state and this log make the whole shard. Two rules protect that state:

| Rule | Why |
|---|---|
| The leader cuts no log while the whole copies are no quorum. | The returning voter would otherwise delete its state for a snapshot. |
| No voter is removed unless two sound copies stay. | The first version guarded only the vote of an absentee. One of 400 random seeds then shrank the shard to the leader and the bare log, lost the leader's disk, and had no state left. |

An independent tester then broke that fix in three ways, on real processes. Each now has a test in `CatchUpRoomTest`.

| Find | Cause | Fix |
|---|---|---|
| The absent voter returned full and gave its state up too, so one lost disk lost the shard. | The argument above counts logs, and not states. | A leader asks only if it has heard that another member has a state. It also offers the last such follower no snapshot in place of the log. |
| An override passed over the bare log, and undid confirmed deletes. | It compared the log's start with the sound copy's commit index, which a restart lowers. | It compares with the end of that copy's log. |
| The bare log filled its host for good. | Only a sound follower cut its log. | One that refuses a snapshot cuts it as far as the leader has. |

That last fix lost a shard in seed 164. The leader had cut its log past the other voter's state, probably because that voter counted as current for a moment, and the bare log followed.
A leader now keeps the log for the last follower that has a state, whatever its size.

A leader that has restarted since the other voter failed has heard nothing of that voter, so the shard then still waits for room.

**Why it was undone.** The next tester lost a whole shard again, in two runs of two on real processes. One member had only a log, and stopped. The leader restarted, and so forgot that.
The third member returned with a full disk, and deleted its state for a snapshot. The leader's disk was lost during that copy. This was the fifth loss, and the old bug is only an outage, so all of it was taken out.
Too many rules assume that a voter's log comes with a state. A new try should put "has no state" into the replicated membership. The code is in 0cefb303, aaa6e61a and 0092601c.

**Why the outage stays.** Some of those losses did not need that member: [any snapshot opened the same window](both-followers-drop-their-states.md), and one rule now closes it.
But a delete can be confirmed only once two disks hold it, and with one member down, the second disk is the full one. It has four ways to hold the delete, and none is plainly safe. They were weighed, and not built again.

| Way | Why not |
|---|---|
| It takes the backlog | That does not fit, and stopped a real host. |
| It takes a snapshot | That does not fit before the delete, and the delete is not applied before it is committed. |
| It keeps only the log's end | That is the design that was undone. Unlike a follower that waits for a snapshot, it would vote for entries that it never had. |
| It stores the delete out of order, beside its old state | Elections, recoveries and overrides all compare logs by their ends, and assume that they have no holes. |

The shard goes on once the absent member returns, or the full host gets a quarter of its reserve free.
