# A job's dry run passed where the real run failed

- **Promise:** a dry run shows on which databases a migration would fail
- **State:** fixed
- **Test:** `JobsTest.aDryRunFailsWhereItsCommitWould`
- **Cost:** a dry run now encodes the commit that it drops; not measured

**Found by** an independent tester. A script that took a database past its `size_limit` was `done` in a dry run, and `failed` in the real one.

**Cause.** A dry run ended with `ROLLBACK`, and so skipped every check that is made at a commit: `size_limit`, an organization's storage limit, the room on disk for a large commit, and whatever a full-text index writes at the end.

**Fix.** It ends with `COMMIT`, like the real run. The commit is built as far as its log entries, and then dropped, by the path that already served a commit for which the disk has no room. A check that is added later is therefore met too. Calling the size check before the rollback would have fixed only this case.

The test failed before, and passes now.
