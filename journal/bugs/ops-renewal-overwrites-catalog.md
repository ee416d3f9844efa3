# Renewing certificates overwrote a restored fleet's central store

- **Promise:** O2, O3, O33, F7
- **State:** fixed
- **Test:** FleetFileTest.restoredCatalogNeverReplacesTheLiveOne
- **Cost:** none

An independent test of the operator's tools restored a fleet with the embedded store, and later copied the nodes' folders out again, as the manual
says. That put the `catalog.db` of the restore's day under the running store, which was corrupt at the next start.

`fleet restore` now writes `restored-catalog.db`, which a control node renames only if it has no store.
The tester saw the script fail, and it holds with the fix. The unit test was not run against the old code.
