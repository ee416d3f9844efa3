# An old copy forgot that it was old, if its log cleared an earlier such note

- **Promise:** B8, B9
- **State:** fixed
- **Test:** `RecoveryTest.oldCopyWhoseLogClearsAnEarlierNoteIsKnownToBeOld`
- **Cost:** none

The developer found it by reading, while mending [a swapped disk](core6-second-old-copy-vouches.md). It has no script.

**Cause.** A start writes its `KnownOld` note to the tables, and then replays the log. A copy that was taken soon after an earlier start on an old disk has that note's delete in its log, which erased the new note. The copy then vouched for [a second old disk](two-old-disks.md).

**Fix.** Each note's key has the new incarnation in it. The test fails with one key for all. Writing the note after the replay was not chosen: the first frame has ended the mark's evidence by then, so a kill between the two would lose it.
