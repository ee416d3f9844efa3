# Lists of branches that waited for a dead shard got other accounts' lists refused

- **Promise:** F8, S15
- **State:** fixed
- **Test:** `BranchListsTest.thoseThatWaitForAShardHoldUpNoOther`
- **Cost:** none

An independent test of the core lost a region while accounts were making branches there. Their lists of branches then got an account elsewhere 429 on 10 of 52 calls. [Turns at scans](core5-branch-lists-stall-neighbours.md) had brought it.

**Cause.** A list kept one of its replica's two turns while it waited 1.5 s for a shard.

**Fix.** Only the scans take turns. The search for the parent shares the first one's, since a second wait in line would run a busy account's calls out of time.

The test failed before the fix. The tester saw the script fail, and it holds now.
