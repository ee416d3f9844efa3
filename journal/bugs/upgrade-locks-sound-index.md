# A `LIKE` in any table had the upgrade lock every other computed index

- **Promise:** O19
- **State:** fixed, and never released
- **Test:** `PatternUpgradeTest.anUpgradeThatRunsOutOfTimeListsNoSoundIndexAndForgetsNoStaleOne`
- **Cost:** none after a database's first write

The independent tester gave a database of 0.3.0 an empty table with `CHECK (email LIKE '%@%')`, and a large one with a unique index on `lower(email)`.
The word `LIKE` made an upgrade due, and an upgrade examined all computed indexes. That outlasted the request, so the sound index was listed as stale, and its table took no more inserts.

The upgrade knew why it was due, but not what that put in doubt. `PatternIndexes` now names the indexes that rest on a pattern, by their own text or through generated columns.
An upgrade from 0.3.0 on the same SQLite examines and lists only those, and keeps whatever an earlier upgrade had listed.
