# A full-text index kept the tokens of SQLite 3.40's spelling of reals

- **Promise:** O19, D4
- **State:** fixed
- **Test:** `IndexUpgradeTest.whatTheIntegrityCheckMissesIsRebuiltToo`
- **Cost:** not measured

The journal had admitted it: a search for a real's present spelling missed its row. `FullTextIndexes` now rebuilds an index whose text has a real that
15 digits spell differently, if the index also fails its own check.

Rebuilding every full-text index would be slow, and would change those that an app fills with only some rows, or with other text than its table's. One over only
some rows is left alone, and one with no content has nothing to be rebuilt from. Both keep what the app gave them.
