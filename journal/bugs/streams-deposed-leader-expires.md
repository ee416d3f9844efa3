# A deposed leader said that a live transaction had expired

- **Promise:** D21, D15
- **State:** fixed
- **Test:** `DeduplicatorTest.aDeposedLeaderDoesNotDenyItsSuccessorsCommit`
- **Cost:** see the main entry

Found by an independent test of streams, with a paused leader. The cause and the fix are those of
[streams-keyed-commit-expired](streams-keyed-commit-expired.md). The script failed on 923f892 and passes with the fix.
