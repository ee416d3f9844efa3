# Spelling an FTS5 `content=` index anew left the old words in it

- **Promise:** O19, D4
- **State:** fixed
- **Test:** `IndexUpgradeTest.oldWordsGoAndAMalformedIndexIsLeftToTheApp`, `ConversionTest.noUploadIsRefusedForAFullTextIndexOfTheApps`
- **Cost:** none

**Found by** an independent test of [that fix](full-text-old-spelling.md), before any release.

**How it showed.** A row with `0.1 + 0.7` had the words of "0.8" and of "0.7999999999999999". The index failed its check, and once the row was deleted, a search for 8 failed.

**Cause.** FTS5's `'delete'` spells a real with 17 digits whatever the connection is set to. The first test had only `3 * 1.1`, whose old words are among its new ones.

**Fix.** The reals are cast to text before FTS5 gets them. Tried on real nodes, by upgrade from 0.1.0 and by upload, with seven tokenizer settings times six sets of options, over tables and views.
