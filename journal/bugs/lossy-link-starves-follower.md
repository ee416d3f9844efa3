# On a lossy link, large writes left a follower behind, and changes got 504

- **Promise:** C5
- **State:** partly fixed
- **Test:** `NarrowLinkTest`
- **Cost:** Large writes go at the speed of the slowest follower that is taking the log, and at half of that while it catches up. With one near follower and one lossy one, 139 writes of 200 KB passed in 25 s, against 838. A follower that stops holds them up for 0.7 s, or for 2 s if only its disk does.

The tester of [the last check](../last-check.md) found it. With 0.5% loss and 20 ms, a TCP connection carries about 1.3 MB a second.

**Cause.** Only commits held writers back. A near follower let the log grow faster than the far one could take it. And each database could put 2 MiB in the log, behind which every small entry waited.

**Fix.** [Large entries take turns](../pacing-large-writes.md), at the followers' speed. That page has the figures.

**Left.** Entries under 32 KiB are not paced, so a flood of small writes can still outrun one follower. Uploads, moves and restores follow only their own windows.
Each shard may have one part of 512 KiB on a link, so many shards with large writers still make a queue. None of these was tried, and the outside checker's runs with loss were not repeated.
