# A shard on old disks deleted confirmed branches, and made confirmed databases again empty

- **Promise:** B8, C32
- **State:** fixed, but for a limit
- **Test:** `ReplayedFeedTest`, `host.CopiesTest.norIsABranchOfALostCommitMadeFromThatOne`; for what is left, `ReplayedFeedTest.norIsOneFromTheLastMoment`, expected to fail
- **Cost:** An unconfirmed branch of a commit that an override gave up is marked as lost, and must be deleted.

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

**Left.** The catalog notes every 2 s how far all shards have committed, and later while any shard is behind. A create after that note looks like one that was never delivered, which must be made.
So it comes back empty, and a branch of a template's lost copy is deleted.
