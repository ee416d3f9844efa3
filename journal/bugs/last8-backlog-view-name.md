# A view of the app's was dropped if it had the name of our list of indexes

- **Promise:** D4
- **State:** fixed
- **Test:** `IndexBacklogTest.aViewOfTheAppsIsKeptWhateverItsName`, `theListTakesAnotherNameIfTheAppHasItsOwn`, `StoredColumnsTest.aTriggerOfTheAppsIsKeptWhateverItsName`
- **Cost:** the list's column has another name. No release has written such a list

**Found by** an independent test of [the fixes for older stored values](sql8-unindexed-stored-column-drifts.md).

**Cause.** The list of indexes to rebuild is the view `flotilla: indexes to rebuild`, and nothing told ours from the app's. The next request worked it off and dropped it.
A table of that name kept the list from being made, so the indexes stayed stale. Our triggers replaced the app's of the same name, too.

**Fix.** A view is ours only if it also has our definition: `VALUES` under the one column `flotilla: index`. Our trigger on stored columns is known by its message. Each of ours takes a number after its name if that is taken.
A copy of our definition still counts as ours, as it must for a dump to carry the list.

**Set aside, by reasoning.** Refusing the name: a database of 0.2.0 may have it already, and its dump must load.

The tests fail without the fix. A script on real nodes lost the view before, and keeps it now.
