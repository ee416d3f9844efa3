# A gap in the catalog's backup gave another database

- **Promise:** O28 to O30
- **State:** fixed
- **Test:** RestoreTest.gapInTheCatalogIsNamedAndRefused
- **Cost:** a time in such a gap is refused for every database, and so is the last state of one that was deleted before the gap's end, until `--at` is given

An independent test of the operator's tools took the store away for 75 s. An export for a time in between gave a deleted namesake, and `verify`
named no gap. `CatalogHistory.find` never looked for gaps, and `Verifier` excused any before the newest snapshot.
Both now go by [the one judge](operator-missing-segment.md), and only a snapshot within 10 s of the log's end is excused.

The script failed on 923f892 and holds with the fix. The unit tests use calls that came with the fix, so they were not run against the old code.
