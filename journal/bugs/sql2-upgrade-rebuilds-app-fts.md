# The fix for old spellings rebuilt sound full-text indexes

- **Promise:** D2, D4
- **State:** fixed
- **Test:** `IndexUpgradeTest.whatTheIntegrityCheckMissesIsRebuiltToo`
- **Cost:** none

An independent test of [that fix](full-text-old-spelling.md) found it before any release. A long real anywhere in a `content=` table, and any difference from the index, caused a
rebuild. Searches then gave rows that the app had left out, and missed words that it had prepared. Only indexes that keep their own text are rebuilt now.
