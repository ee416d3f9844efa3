# A view of the app's is dropped if it has the name of our list of indexes

- **Promise:** D4
- **State:** open
- **Test:** `session.KnownBugsTest.aViewOfTheAppsIsKeptWhateverItsName`, expected to fail
- **Cost:** none

**Found by** an independent test of [the fixes for older stored values](sql8-unindexed-stored-column-drifts.md).

**Cause.** The list of indexes to rebuild is the view `flotilla: indexes to rebuild`, and nothing tells ours from the app's. The next request works it off and drops it. Only that database is touched.

**Not tried.** Refusing the name.
