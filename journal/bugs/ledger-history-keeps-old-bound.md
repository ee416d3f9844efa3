# History stayed far over its bound after the account's storage fell

- **Promise:** U25
- **State:** fixed
- **Test:** `e2e/src/history-cut.alone.ts` and `HistoryBoundsTest`
- **Cost:** None seen

An independent test of usage and limits found it. `HistoryTrimmer` compared an account's history with the bound of its last pass, and nothing lowered that
bound when a database was deleted. It now moves the remembered bound with the storage in the running total. The test failed without the fix, and the script holds.

**Later.** [History is now cut only when the disk needs it](history-bound-in-bytes.md), and each pass computes the bounds afresh, so none is remembered.
The tester's script demands a cut at the account's bound on an empty disk, which is that other bug, and so it fails now. `history-cut.alone.ts` replaces it on real processes.
It gives the host a disk of 1 GiB, and demands the cut at a quarter of that, with a neighbour's small history left whole.

A second reader found that replacement too lenient: it allowed 90 s where the script allowed 5, and it deleted nothing. It now has the script's 5 s, and
`HistoryTest.aLargeDatabaseEarnsItsAccountRoomForHistoryUntilItIsDeleted` has the delete.
