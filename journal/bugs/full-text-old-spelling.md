# A full-text index kept the tokens of SQLite 3.40's spelling of reals

- **Promise:** O19, D4
- **State:** fixed, but for a stated limit
- **Test:** `IndexUpgradeTest.whatTheIntegrityCheckMissesIsRebuiltToo`, `fullTextIndexesOfTheAppsTextChangeOnlyInTheirSpelling`, `anOlderFts4IndexOfSomeRowsFindsARealAsItIsNowSpelled`, `onlyRowsThatHoldTheirOldTextAreSpelledAnewWhereverItComesFrom`; `StaleIndexesTest.aListedFullTextIndexIsNotSearchedUnderAnyNameUntilItIsRebuilt`; for what is left, `sql.KnownBugsTest`, expected to fail
- **Cost:** the upgrade scans each `content=` table three times, and indexes its rows with such reals three times; not measured

The journal had admitted it: a search for a real's present spelling missed its row. `FullTextIndexes` rebuilds an index that keeps its own text, if that has a real that
15 digits spell differently and the index fails its check.

The first fix also rebuilt indexes with `content=`. [That failed](sql2-upgrade-rebuilds-app-fts.md): such an index may differ from its table on purpose. `SQLITE_DBCONFIG_FP_DIGITS` tells the two apart,
since it makes this SQLite spell as the old one did. In FTS5, a twin index gets the rows with such reals in the old spelling, and each row whose words are the same in both is deleted and indexed anew.
In FTS4, an index is rebuilt if it passes its check in the old spelling only.

An independent test once saw a table with `tokenchars 'c='` fail its check after an upgrade. A pattern took that for `content=`. The options are now read as tokens.

An FTS4 index of only some rows is now done row by row too. FTS4 does not list a row's words, but a search for each of the twin's words, with `matchinfo`, gives the word's count and the row's length in each column.
A real that a view or a virtual column has made into text is noticed by the text's total length in the two spellings. Both tests failed before, and a real upgrade from 0.1.0 gives the same rows.

| Tried | Why not |
|---|---|
| Filling and dropping the FTS4 twin as the FTS5 one | Each write loads the schema again. The twin's old instance stayed in the transaction, and failed every savepoint after the drop. |
| The same for the index itself | It [lost its new words](upgrade-empties-fts4.md). |

**Left.** Words that the app chose itself stay as they are, and no fix is possible, since their text is nowhere: `8` may have come from `0.8` or from `0.1 + 0.7`. That includes `content=''`.
An FTS4 index of only some rows also stays if it has `matchinfo=fts3`, which keeps no lengths, and so do its rows with a `languageid` other than 0.

**In 0.4.0.** The SQL page states what is left as a limit. On the plain 3.54.1 library, an index of 3.40 finds all three such rows under the old spelling, and none under the new one.

**When the work passes a limit.** A reviewer pointed out that such an index went on missing rows in silence. The upgrade and the import now list it, as they do other indexes, and later requests spell it anew.
Until then its searches are refused. The owner's `'rebuild'` takes it off the list. The price is that a sound index is refused too, if even the scan of its table does not fit in a request.

**The other old values.** The same proof holds for [words that a trigger made with a regular expression](finalize-and-regular-expressions.md), since the index does not keep their text.
A `UNIQUE` stored column cannot be mended either if two of its rows now give one value. Both rows, the constraint and the new values cannot all stand, and to keep one old value is the only choice that drops nothing.

**In 0.6.0.** The FTS4 indexes with `matchinfo=fts3` or `languageid`, and those with a trigger's regular expression, are [refused until their owner fills them again](../doubtful-words.md). `DoubtfulWordsTest` shows it.
