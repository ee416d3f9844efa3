# Several large deletes at once took the last of a disk

- **Promise:** O20, F3
- **State:** fixed
- **Test:** `DiskRoomTest.largeDeletesAtOnceShareTheRoomThatIsLeft`
- **Cost:** Inside a disk's reserve, more of the large deletes that come at once get 503, and must be sent again: 7 and 4 of 12 in two runs of the script, against 3.

An independent test of the core saw twelve large deletes take a disk from 330 MiB free to none. The node stayed up, but a write that finds no room can stop it.

**Cause.** [Each commit could take half of the free room](large-work-on-full-disk.md), and the first 16 MiB of each were not checked at all.

**Fix.** A host adds up what its large commits need of each replica's disk, and refuses one that the rest leave no room for, before its first part. Only a commit that is alone has 16 MiB unchecked.
Leaders on different hosts do not know of each other's commits. They see them in the free room, which they check before each part. Commits of under 8 MiB are not counted.

**Runs.** The test failed before the fix. A script gave one host of three a disk of 2.5 GiB with 330 MiB free, and deleted three quarters of twelve tables of 80 MiB at once.
The least that was free was 0 in one run before, and 70 and 73 MiB in two after.

**Rejected.** Having such commits wait for their turn: one whose shard has no quorum would hold up all the others.
