# When a follower may give up its state

**Problem.** A snapshot is written into place, since a disk may have no room for two states. So a follower has no state while it takes one, and [both could do so at once](bugs/both-followers-drop-their-states.md).
A shard survives the loss of any disk only if the other disks have a state, and a log that leads from it to the last commit.

| Option | Outcome |
|---|---|
| Begin no snapshot while another voter is known to have no state | Tried with the [member that has only a log](bugs/core5-catch-up-overfills-disk.md). A leader that restarts forgets who has none, and that lost a shard. |
| Count no acknowledgement of a voter with no state | Not built. It is safe, but one restart would stop a shard's writes for as long as another member takes a snapshot. A damaged leader and a bare log could not commit the promotion of the only sound copy. |
| Keep the old state until the new one is whole | Not built. It needs twice the room, on the disks that have least. |
| Give a state up only for entries that a quorum of sound copies has | Chosen. |

**Why it holds.** Call the last such entry W. A follower deletes a sound state only if its log lacks the leader's base, or the entry of a snapshot that replaces the log. The leader lets neither pass W.
The copies that acknowledged W lack neither, so they keep their states until another quorum of sound copies has moved W on. Every later commit is in a quorum of logs, and those are not cut past W.

The follower checks its own log when the snapshot arrives, so a late offer does no harm. A new or restarted leader begins with W at zero, which only makes it wait.
Each acknowledgement already said whether its sender had a state, so the rule needs no new level.

**Why nothing deadlocks.** The rule never withholds a snapshot from a follower that has no sound state, or that is behind the log. It withholds one only from a follower that the log can still help, and only until another copy is whole.
If neither follower has room, the shard waits for room or for a new member.

**Cost.** The log that a leader keeps has no bound while W stands still. The member with no state already kept all of it, and the limits on growth apply to both disks.
