# JSON was refused for an index that has none, and a dump for duplicates that it did not have

- **Promise:** D8, P24
- **State:** fixed
- **Test:** `JsonIndexCheckTest.aVirtualColumnThatNoIndexHasMayEmbedJson`, `ConversionTest.aStringThatNamesAnIndexedColumnMakesNoDuplicates`
- **Cost:** none

**Found by** an independent tester of clients. No release has either.

| How it showed | Cause | Fix |
|---|---|---|
| JSON could not be written to the input of a virtual column that no index covers. | The check took the words of each `CHECK`, and the names of the index and its table, for indexed columns. | It reads only `UNIQUE` constraints, and an index's terms and condition. |
| A table with a unique index on `'a'` and a row that breaks a `CHECK` had no dump. | An index takes that string for a column, and the search for duplicates took it for a constant. | The search asks SQLite for the index's columns. |
