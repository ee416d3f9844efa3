# At a drain, a long write could get 504

- **Promise:** D7, D9, F21
- **State:** fixed
- **Test:** `StreamHandoffTest.butAWriteThatItHeldBackIsRefusedAsNotApplied`, `soIsALargeOneWhoseEndItHadYetToLog`
- **Cost:** none

The script of [an earlier bug](record-long-request-at-handover.md) showed it once, on 352bb480 and a busy machine: 2 of 1,074 single writes got 504 during a drain. Seven more runs held.

**The likely cause, read and not traced.** The successor settles a write from the receipts in its memory, which begin at its snapshot (`RecentWrites`). In a drain it can lead half a second after that.
It then cannot say that a write which was sent earlier has not been applied.

The writes that it was asked about were those that the old leader had held back from the log for the hand-over. That one knew that they were not applied, and called their outcome unknown all the same.

**Fix.** A leader that steps down refuses a request as not applied if its first commit has reached no log whole: it was held back, or is large and its end had not been proposed. The edge sends it to the successor, and settles nothing.
A commit that was logged has its receipt there.

Both tests failed before the fix. The script held in three runs with its first half, which proves little, since it also held in eight of nine before. It is no longer among the known bugs' scripts.
