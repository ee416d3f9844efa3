# A fleet was restored from before a hole in its catalog

- **Promise:** O33, B10
- **State:** fixed
- **Test:** RestoreTest.markShowsThatTheLastSegmentOfTheCatalogIsMissing
- **Cost:** to accept the older state, an operator must move the later objects away

An independent test of backups removed one object of the catalog's log. The restore succeeded, and a deleted database answered.
The cause and the fix are those of [operator-missing-segment](operator-missing-segment.md). The script failed on 923f892 and holds with the fix. The unit tests use calls that came with the fix, so they were not run against the old code.
