# Hosts that started with a slow clock lost history when it was put right

- **Promise:** U25, F2
- **State:** fixed
- **Test:** `CommitTimeTest.hostsThatStartWithSlowClocksLoseNoHistoryWhenThoseArePutRight`
- **Cost:** none

An independent test of the core found it, as the mirror of [the fix for fast clocks](core-restart-fast-clock-expires-history.md). A commit was dated by the slow clock. When that was stepped, the stored time let expiry leap
forward with it, so the commit looked old at once.

**Fix.** Expiry goes by the lesser of the stored time and the slewed clock. A host whose clock starts behind its stored time also dates commits from that stored time on, while any member bears it out.

Starting from the stored time always would be wrong: a host that had been fast since its first start would stay so, whatever its peers said.
