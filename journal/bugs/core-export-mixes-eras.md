# An export that spanned an override had pages of two histories

- **Promise:** An export is one intact snapshot, or breaks its connection
- **State:** fixed
- **Test:** `CopiesTest.aSnapshotOfALostCommitGetsNoPagesOfTheOneThatTookItsVersion`
- **Cost:** One look-up of the history for each read of a snapshot that is no longer the head.

An independent tester of the core found it. An export began at a commit that an override then lost, and its client paused. After one new write the download went on, and ended with 200.
If the lost commit had grown the database, the read met a missing page instead, and each of the three sound replicas in turn took itself for damaged.

**Cause.** A snapshot was known by its version alone, and the new era gave that number out again.

**Fix.** A read of pages now demands a commit with the snapshot's version and time. Exports, syncs and restores from another shard all read that way.
Putting the era into the snapshot was set aside: it needs a level, and would also end the exports that an override had not harmed.

**Not examined.** A branch's seed is checked by its version alone when the shard applies the create. No way to a wrong branch was shown.
