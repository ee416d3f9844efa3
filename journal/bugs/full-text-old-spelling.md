# A full-text index kept the tokens of SQLite 3.40's spelling of reals

- **Promise:** O19, D4
- **State:** partly fixed
- **Test:** `IndexUpgradeTest.whatTheIntegrityCheckMissesIsRebuiltToo`; for what is left, `session.KnownBugsTest.anOlderExternalIndexFindsARealAsItIsNowSpelled`, expected to fail
- **Cost:** not measured

The journal had admitted it: a search for a real's present spelling missed its row. `FullTextIndexes` now rebuilds an index whose text has a real that
15 digits spell differently, if the index also fails its own check.

An index with `content=` is left to the app, and can still miss such a number. The first fix rebuilt those too, if they had as many rows as their table. An independent
test of that change showed searches that then gave unpublished drafts, or lost words that the app had split itself: such an index may differ from its table on purpose,
and its check cannot tell that from an old spelling. See [sql2-upgrade-rebuilds-app-fts](sql2-upgrade-rebuilds-app-fts.md).
