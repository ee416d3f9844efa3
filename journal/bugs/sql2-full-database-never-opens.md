# A full database refused every statement after the upgrade

- **Promise:** O19, B17
- **State:** fixed
- **Test:** `IndexUpgradeTest.databaseThatWasInUseOpensEvenIfNothingCanBeCommitted`
- **Cost:** none

An independent test of [the second look](fleet-stale-partial-index.md) found it before any release. Giving up still made a commit, which needed a page that the database could not have.
If that fails too, the database now opens with no mark.
