# On a lossy link, large writes left a follower behind, and changes got 504

- **Promise:** C5
- **State:** open
- **Test:** `NarrowLinkTest`, expected to fail
- **Cost:** none

The tester of [the last check](../last-check.md) found it. With 0.5% loss and 20 ms, a TCP connection carries about 1.3 MB a second.

**Cause.** Only commits held writers back. A near follower let the log grow faster than the far one could take it. And each database could put 2 MiB in the log, behind which every small entry waited.

**Tried.** [Pacing large entries](../pacing-large-writes.md) at the followers' speed mended this, and was taken back, since one follower's slow disk then made writes fail.
