# On a lossy link, large writes left a follower behind, and changes got 504

- **Promise:** C5
- **State:** partly fixed
- **Test:** `NarrowLinkTest`; for what is left, `aFollowerThatNoCommitNeedsStillKeepsUp`, expected to fail
- **Cost:** on lossy links, large writes take about a tenth longer. With nothing broken, an insert of 24 MB took 0.5 to 0.6 s on busier cores, against 0.3 to 0.4

The tester of [the last check](../last-check.md) found it. With 0.5% loss and 20 ms, a TCP connection carries about 1.3 MB a second.

**Cause.** Only commits held writers back. A near follower let the log grow faster than the far one could take it. And each database could put 2 MiB in the log, behind which every small entry waited.

**First fix.** [Pacing large entries](../pacing-large-writes.md) at the followers' speed mended this, and was taken back, since one follower's slow disk then made writes fail.

**Fix.** The [second design](../pacing-large-writes.md#the-second-design) paces by what a follower has received, not by what it has stored, and only by the links that a commit needs. Changes are then answered in time.

**What is left.** A follower that no commit needs still stays behind. Waiting for it [was tried, and failed writes](../pacing-large-writes.md#waiting-only-for-a-quorum). The [outside checker's runs](../pacing-large-writes.md#the-outside-checker-under-loss) do not pass yet.
