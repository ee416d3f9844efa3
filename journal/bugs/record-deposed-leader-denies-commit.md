# A leader that was cut off denied a commit that its successor had made

- **Promise:** D24, D6
- **State:** fixed
- **Test:** `DeduplicatorTest.aDeposedLeaderDoesNotDenyItsSuccessorsCommit`
- **Cost:** see the main entry

Found by an independent check of clients' records, with a leader that was cut off. The cause and the fix are those of
[streams-keyed-commit-expired](streams-keyed-commit-expired.md). The script failed on 923f892 and passes with the fix.
