# A growing write landed over 10 s after its account went over the limit

- **Promise:** B15, U12
- **State:** fixed
- **Test:** `LateCommitsTest`: the cases `OVER_LIMIT`, `norDoesARowLandOverTheLimitThatNeedsNoPage` and `norWhileADiskAllowsOnlyDeletes`
- **Cost:** such a request runs a second time, or gets 504 if it has earlier commits stored. Every insert and update counts its rows, as those in transactions did.

Found by an independent check of clients' records. A pipeline inserted 50 MB and ran a slow query, while another database took the account over its limit.

**Cause.** That of [writes that landed under a block](record3-write-lands-after-block.md).

**Fix.** Once a host has known of the limit for 3 s, it throws away the growing commits that are not yet whole in the log. At once would give 504 to every script that crosses the limit by its own earlier commits.

A first version went by pages in use alone, so rows that needed no new page still landed, and it did not look while the account might only delete. Each commit now carries its session's verdict.
For that, a statement outside a transaction counts its rows even while nothing is restricted. On shared cores, the median of seven inserts of a million rows was 540 ms with that and 595 ms without, so the cost was lost in the noise.

**Set aside.** Publishing a turn's commits after 100 ms does nothing for a commit that is being sent, and a change of leader would then leave more requests half done.
