# The upgrade left a stale index in use beside a mistyped virtual column

- **Promise:** O19, D4
- **State:** fixed
- **Test:** `IndexUpgradeTest.indexBesideAMistypedVirtualColumnMissesNoSoundRow`, `ConversionTest.uploadLeavesNoIndexStale`
- **Cost:** none

An independent test of [the fix that lets such a database open](strict-virtual-column.md) found it. A look-up by the index missed a sound row, with no error.

**Cause.** `ComputedIndexes.rebuild` passed over a failed `REINDEX` if the table had a column that cannot be computed, and the database counted as upgraded.

**Fix.** The index is rebuilt while the table is defined without `STRICT`, as a dump loads it, and the definition is put back in the same transaction. No failed `REINDEX` is passed over now: any other index
is [set aside](index-rebuild-fails-every-request.md), or fails the work. The same mistake was in the upload of a fleet's file, which kept a unique index that lacked rows if the table had duplicates.

A database that 0.2.0 has used still [opens as it is](fleet-stale-partial-index.md) if its second look passes a limit.
