# At a drain, a long write can get 504

- **Promise:** D7, D9, F21
- **State:** open
- **Test:** `e2e/known/record-long-request-at-handover.mjs`, expected to fail now and then
- **Cost:** none

The script of [an earlier bug](record-long-request-at-handover.md) showed it once, on 352bb480 and a busy machine: 2 of 1,074 single writes got 504 during a drain. Seven more runs held.

**The likely cause, read and not traced.** The successor settles a write from the receipts in its memory, which begin at its snapshot (`RecentWrites`). In a drain it can lead half a second after that.
It then cannot say that a write which was sent earlier has not been applied.

**To try.** Have the leader that hands over refuse, as not applied, the requests that it has not logged; or let a newcomer lead only once its memory is as old as the oldest running request.
