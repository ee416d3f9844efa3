# FTS5's `cont=` was taken for a table that keeps its own text

- **Promise:** D2, D4
- **State:** fixed
- **Test:** `IndexUpgradeTest.whatCannotBeReadOrComputedIsLeftAlone`
- **Cost:** none

An independent test of [that fix](sql2-upgrade-rebuilds-app-fts.md) saw it once. FTS5 takes any start of an option's name, down to `c=`, so the upgrade rebuilt an index that was the app's. All seven spellings are now known.
Looking for the table `NAME_content` would not do: an app may give that name to its own table.
