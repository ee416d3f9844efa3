# LIKE and GLOB matched no blob, so NOT LIKE deleted rows that match

- **Promise:** P15
- **State:** fixed
- **Test:** PatternsTest, PatternDifferentialTest, PatternUpgradeTest
- **Cost:** 43 ns for each row that a pattern is tested on, and about 18 µs for a pattern that an index serves.

A review of the code found it.

**Cause.** Our build of SQLite has `LIKE_DOESNT_MATCH_BLOBS`, and nobody had compared its options with stock SQLite's.

**Fix.** Our own function reads a blob as text, and an index serves a pattern only while it has no blob. [The design](../patterns-on-blobs.md) has the options and figures.
The mark in a database's header went up, so a database of 0.3.0 with a pattern in a table's or an index's definition has its indexes checked once.
