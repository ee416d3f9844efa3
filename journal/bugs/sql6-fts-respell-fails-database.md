# A failure in spelling a `content=` index anew failed every request, and the import

- **Promise:** O19, D8, P19, P20
- **State:** fixed
- **Test:** `IndexUpgradeTest.oldWordsGoAndAMalformedIndexIsLeftToTheApp`, `respellingThatTakesTooLongIsUndoneAndTheRestIsDone`, `respellingThatWritesTooMuchIsUndoneAndTheRestIsDone`, `ConversionTest.noUploadIsRefusedForAFullTextIndexOfTheApps`
- **Cost:** an upload with such an index is copied once more on the edge's disk. An index too large to spell anew holds up the first request for half its time (15 s, with 400,000 reals in trigrams), and then stays as it was

**Found by** an independent test of [that fix](full-text-old-spelling.md), before any release.

**How it showed.** After the upgrade from 0.1.0, a sound database with a trigram index over `3 * 1.1` answered everything with `SQLITE_CORRUPT`. Its export and dump were refused.

**Cause.** [The wrong words were deleted](sql6-fts-old-words-stay.md), and FTS5's totals went below 0. An app can get them there too, by deleting a row that the index never had. Only errors of a few codes undid the attempt.
Running out of time or over the transaction's limit also failed the upgrade for good, with no index to drop.

**Fix.** The app can rebuild such an index, so this is now an extra step. An index that SQLite calls malformed is undone by itself. At any other failure the host starts again without the step, for which it keeps half of the time.
An upload is put back from a copy, since SQLite's rollback may fail too when time or memory has run out.

A second transaction for the step would spare the repeat. But the first leaves the mark that all is done, so another stream's write between the two would cancel it.
