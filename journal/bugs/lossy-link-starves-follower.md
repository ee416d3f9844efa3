# On a lossy link, large writes left a follower behind, and changes got 504

- **Promise:** C5
- **State:** partly fixed
- **Test:** `NarrowLinkTest`; for what is left, `alsoUnderManySmallerWrites`, expected to fail
- **Cost:** large writes go no faster than the narrowest follower's link. With one near follower and one lossy link, 150 writes of 200 KB passed in 25 s, against 4,051. With nothing broken, an insert of 24 MB took 0.5 to 0.6 s, against 0.3 to 0.4

The tester of [the last check](../last-check.md) found it. With 0.5% loss and 20 ms, a TCP connection carries about 1.3 MB a second.

**Cause.** Only commits held writers back. A near follower let the log grow faster than the far one could take it. And each database could put 2 MiB in the log, behind which every small entry waited.

**First fix.** [Pacing large entries](../pacing-large-writes.md) at the followers' speed mended this, and was taken back, since one follower's slow disk then made writes fail.

**Fix.** The [second design](../pacing-large-writes.md#the-second-design) paces by what a follower has received, not by what it has stored, and bounds a request's wait for a follower that its commit does not need.

**What is left.** Commits under 32 KiB, uploads, restores and moves take no turns. If they fill the link, the follower still stays behind. The [outside checker's runs](../pacing-large-writes.md#the-outside-checker-under-loss) do not pass yet.
