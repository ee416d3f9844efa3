# A deposed leader's late note sent restores to a place that the shard had left

- **State:** fixed
- **Test:** `ShardPlacesTest.aDeposedLeadersLateNoteMisleadsNoRestore`

The simulator found it, by its check `BACKUP_CLAIMS_HOLD`, at seed 22 of the time. It takes a region with a backup place of its own. Release 0.5.0 has the same code.

A leader left a note only if the last one named another place. So a shard was led from that region for a moment, and that leader's note was slow to land. The next leader was at home again, saw nothing to correct, and claimed its backup.
Then the late note became the last. Until the next review, a restore would have taken the older state for the latest, with no warning. That is 20 s in a folder, and was up to an hour in a bucket under the new layout.

Each term now leaves its own note, which sorts after every earlier leader's however late that lands. It costs one put for each election, and nothing in a fleet with one place.
