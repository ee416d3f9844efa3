# The upgrade leaves a stale index in use beside a mistyped virtual column

- **Promise:** O19, D4
- **State:** open
- **Test:** `session.KnownBugsTest.anOlderIndexThatCannotBeRebuiltMissesNoSoundRow`, expected to fail
- **Cost:** none

An independent test of this round's fixes found it, too late in the session for a fix to be tested. It is new with [the fix that lets such a database open](strict-virtual-column.md).

A look-up by the index misses a sound row, with no error.

**Cause.** `ComputedIndexes.rebuild` passes over a failed `REINDEX` if the table has a column that cannot be computed, and the database counts as upgraded.
