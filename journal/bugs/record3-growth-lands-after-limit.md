# A growing write landed over 10 s after its account went over the limit

- **Promise:** B15, U12
- **State:** partly fixed
- **Test:** `LateCommitsTest`, the cases `OVER_LIMIT`; for what is left, `norDoesARowLandOverTheLimitThatNeedsNoPage`, expected to fail
- **Cost:** such a request runs a second time, or gets 504 if it has earlier commits stored. Not measured.

Found by an independent check of clients' records. A pipeline inserted 50 MB and ran a slow query, while another database took the account over its limit.

**Cause.** That of [writes that landed under a block](record3-write-lands-after-block.md).

**Fix.** Once a host has known of the limit for 3 s, it throws away the commits that add pages and are not yet whole in the log. At once would give 504 to every script that crosses the limit by its own earlier commits.

The second look goes by pages in use alone. A late commit whose new rows fit in the pages that it had still lands, and adds nothing to `storage_bytes`. It is also not made while the account may only delete, for a short disk or held history.

**Set aside.** Publishing a turn's commits after 100 ms does nothing for a commit that is being sent, and a change of leader would then leave more requests half done.
