# A restore in place that shrank a database by over 256 MiB could not be undone

- **Promise:** C21, U25
- **State:** fixed
- **Test:** `HistoryTest.whatALargeDropAndVacuumCutOffCanBeBroughtBack`
- **Cost:** A pass of the trimmer makes about 500 more look-ups for each database with over 64 MiB of history; not measured

An independent test of usage and limits found it: 5 s after a mistaken restore, the history of the 300 MiB that it had replaced was gone.

The bound allowed for a database's *free pages*, and a restore, a `VACUUM` or `auto_vacuum` cuts the file short and leaves none. It now allows
for the most pages that the database had in use within its history. `History.mostPagesInUse` finds that by looking at 16 even steps of the history's bytes.
The test failed without the fix, and the script holds.

Set aside, on paper: keeping the peak in the database's record needs the next lower peak once the floor passes it; reading every revision
costs millions of them at each pass for a small, busy database.

What remains is known bug 1.9: the allowance is for one database of an account in a shard, and later writes or a full disk can still push old history out.
