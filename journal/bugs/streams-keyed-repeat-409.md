# A keyed request that went on after its last commit lost its answer

- **Promise:** D24, D25
- **State:** fixed
- **Test:** `DeduplicatorTest.aRequestThatWentOnAfterItsLastCommitHasItsAnswerKept`
- **Cost:** one more log entry for such a request, of a new kind

Found by an independent test of streams. A keyed pipeline inserted 20 MB and then deleted nothing. Its repeat got 409.

**Cause.** An answer was stored only with a commit of the request's last turn. The wait for the log's backlog had split this one, and its last turn had no commit.

**Fix.** Such a request logs its receipt by itself (`LateAnswer`) before it answers. A move that has already copied the first receipt may miss this one, and the repeat then gets 409.

The script failed on 923f892 and passes with the fix. The test fails without it.
