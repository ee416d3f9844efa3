# A small entry made a narrow link seem wide, and changes got 504

- **Promise:** C5
- **State:** fixed
- **Test:** `LinkQueueTest`, and the last test of `e2e/src/bad-links.alone.ts`
- **Cost:** a link's window grows a little more slowly. Not timed

CI found it. With all of a leader's links narrow and full, a create got 504 in some runs. We blamed the busy machine, and marked the test as one that may fail. That was wrong: it failed in two of four later runs, and a log of the link's window showed why.

**Cause.** A link's width was reckoned from the bytes that were under way when an entry was sent, and the time until that entry arrived. A small entry that was sent behind 786 KiB, which had nearly arrived, took 36 ms.
The window then jumped from about 300 KiB to 3,146. All sixteen writers were let in at once, and the next change waited behind them for over 2 s.

**Fix.** That time now counts from when the link was last known to have delivered something, or was last empty. All of those bytes have crossed it since then.

With the fix, eight of eight runs passed. A create, a query and a delete together took under 1 s. The whole test took 12 to 13 s, against 19 s when it passed before.

**A test that failed to show it.** A hundred deletes beside large writes in the simulator's `NarrowLinkTest` passed without the fix, so that test was not kept.

The [limit for a link whose own queue overflows](lossy-link-starves-follower.md) may have had this cause too. It was not measured again.
