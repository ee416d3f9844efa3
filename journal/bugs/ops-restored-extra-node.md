# A node that a restore added could never be drained

- **Promise:** O4, O5, O33
- **State:** fixed
- **Test:** RestoreTest.restoredCatalogHasTheNodesThatTheNewFleetAdds
- **Cost:** none

An independent test of the operator's tools restored a fleet with one more host than its backup knew. The host took replicas, but had no record
in the catalog, so no drain counted it. The restore now writes a record for each such node.
The tester saw the script fail, and it holds with the fix. The unit test was not run against the old code.
