# A shard on old disks deleted confirmed branches, and made confirmed databases again empty

- **Promise:** B8, C32
- **State:** fixed, but for a limit
- **Test:** `ReplayedFeedTest`, `YoungDatabaseTest`, `host.copy.CopiesTest.norIsABranchOfALostCommitMadeFromThatOne`; for what is left, `ReplayedFeedTest.norIsOneThatNotEvenTheSequencerHasSeenCommitted`, expected to fail
- **Cost:** An unconfirmed branch of a commit that an override gave up is marked as lost, and must be deleted. After a power cut, a create that was under way gets 503 until the centre is back.

An independent test showed both on real processes. Two disks were set back, and the shard had a leader for a moment before a witness halted it.

**Cause.** In that moment it was fed its entries again. It made each database anew, so that the override later found nothing to mark as lost. It could not make a branch whose source lacked the commit,
and the sequencer deleted that as unborn, even if the third member still had it.

**Fix.** Whoever feeds a shard says how far it has once committed. The leader logs a create up to there as a note of the loss. A sound leader has had that entry, and a deposed one commits nothing.
From level 5 on, a shard also marks a branch as lost if its source is lost, or lacks a commit that has not expired. It tells commits by version and time, since a lost version is given out again.

| Other ways | Why not |
|---|---|
| The sequencer ignores an unborn branch below the shard's committed level | Tried. The restarted routing replicas begin a new epoch, which knows that level only from the last checkpoint, and the branch was deleted all the same. |
| The sender rewrites the create, with no new field | Tried. The tests passed, but one number then stood for two entries, and the simulator's `ONE_FEED` failed in 16 of 600 seeds. |
| The leader logs `LOST_THROUGH` | On paper: restores read that mark as a founding. |

**The second fix.** The catalog notes only every 2 s how far all shards have committed, and a witness polled once a second. A create after both came back empty under a clean status, with every witness in reach.
The sequencer had heard of that commit all along. Its deliveries now carry sightings both ways, so its witness has seen each create, and such a shard halts before it serves (`norIsOneThatNoPollHasSeen`).
That costs no message, and the control node up to ten syncs a second while databases are created.

A branch of a template's lost copy was still deleted, since a lost copy looks like one that has lapsed. A leader that lacks the sequencer's sighting now gives it no answer, and so names no unborn branch.
The override then marks such branches as lost (`norIsABranchOfATemplatesLostCopy`). Both tests failed before.

**Left, with proof.** If no witness that saw the create is in reach, and the catalog has not yet noted its delivery, a routing replica has it made anew. The shard's other databases give old data then too.
All that is in reach looks as it does after a power cut that came just before the delivery. There the create must be made without the centre, or its account's lists would fail for the whole outage.

**The third fix.** That proof was wrong, since creates and lists may be refused during a central outage. [An unsure shard takes creates only from a sequencer.](../old-disks.md#young-databases)
What is left is a create whose commit not even the sequencer has on disk.
