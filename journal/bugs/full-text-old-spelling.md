# A full-text index kept the tokens of SQLite 3.40's spelling of reals

- **Promise:** O19, D4
- **State:** partly fixed
- **Test:** `IndexUpgradeTest.whatTheIntegrityCheckMissesIsRebuiltToo`, `fullTextIndexesOfTheAppsTextChangeOnlyInTheirSpelling`; for what is left, `session.KnownBugsTest.anOlderFts4IndexOfSomeRowsFindsARealAsItIsNowSpelled`, expected to fail
- **Cost:** the upgrade scans each `content=` table once, and indexes its rows with such reals three times; not measured

The journal had admitted it: a search for a real's present spelling missed its row. `FullTextIndexes` rebuilds an index that keeps its own text, if that has a real that
15 digits spell differently and the index fails its check.

The first fix also rebuilt indexes with `content=`. [That failed](sql2-upgrade-rebuilds-app-fts.md): such an index may differ from its table on purpose. `SQLITE_DBCONFIG_FP_DIGITS` tells the two apart,
since it makes this SQLite spell as the old one did. In FTS5, a twin index gets the rows with such reals in the old spelling, and each row whose words are the same in both is deleted and indexed anew.
In FTS4, an index is rebuilt if it passes its check in the old spelling only.

An independent test once saw a table with `tokenchars 'c='` fail its check after an upgrade. A pattern took that for `content=`. The options are now read as tokens.

**Left.** Words that the app chose itself stay as they are, and no fix is possible, since their text is nowhere. That includes `content=''`. FTS4 does not show a row's words, so an index of only some rows stays too.
Nor is a real noticed that a view or a virtual column has already made into text.
