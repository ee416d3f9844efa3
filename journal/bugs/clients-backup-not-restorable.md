# A backup, export or dump could not be imported again

- **Promise:** O30, P24, D4
- **State:** fixed
- **Test:** `ConversionTest.rowsThatNoLongerFitTheirTableComeBackAsTheyAre`, `fullTextIndexMayDifferFromTheTableOfItsText`, `indexThatLacksRowsIsRefusedUnlessAFleetHeldIt`
- **Cost:** a dump runs quick_check first; not measured

**Found by** independent tests of the clients and of the operator's tools.

**How it showed.** `backup restore`, and the import of an export, said "corrupt" for a row that had outlived a `CHECK` against the time, or that
`ALTER COLUMN` had left with another type or a `NULL`. A dump turned `'00501'` into 501. Full-text tables with `content=` were refused too.

**Cause.** The import took every finding of `integrity_check` for damage, though plain SQL can cause several. A dump is `INSERT`s, which convert and check.

**Fix.** `Integrity` sorts the findings, and checks ordinary tables with the virtual tables' modules dropped, since one that cannot connect stops
the whole check. A dump turns `CHECK` off, loads a table with misfit values under a looser definition, and then puts the true one back. It also
reads a `WITHOUT ROWID` table from the table itself: `NOT INDEXED` is ignored there, so a damaged index could drop rows from it.

The script failed on 923f892. Its replacement, in which that release makes the state, holds now.

**What was weighed and tried.**
- Reindexing every upload whose index disagrees would bless torn copies of live files. So that is only for files whose header names a fleet's SQLite as the last writer.
- The first version let such a file have any finding past the b-trees. The test of random damage then got a broken record accepted, by a flipped bit in that very field. Now the findings are listed.

**Later.** The dump of a unique index that holds duplicates did not load. `Duplicates` now refuses to make it, and names the index and the export that does work.
That costs an `integrity_check` of each table with a unique index. The test is `ConversionTest.aDumpThatAUniqueColumnWouldKeepFromLoadingIsRefused`.

**With no room.** An edge that cannot keep a copy fetches pages as SQLite reads them, and skipped that check. It now makes it if the database fits in its 8 MiB of fetched pages (`ScarceEdgeTest`, which failed before).

**A larger one.** There each search of an index could cost a round trip, so 0.6.0 skipped the check. It now scans each table and sorts its keys in memory (`alsoOfALargeDatabase`, which failed before, and `thatCheckFetchesNoPageForEachRow`).
Such a dump can run out of memory for that, and can still time out.
