# An UPDATE broke a CHECK or a full-text index that came to rest on an older stored value

- **Promise:** D4, O19
- **State:** fixed
- **Test:** `StoredColumnsTest.whatComesToRestOnAnOlderStoredValueLaterIsProtected`, `theUpgradeProtectsAnArchiveAndEveryKindOfFullTextIndex`; against harm from the fix, `theUsualFullTextSetupRefusesNoUpdate` and `aNewDatabaseGetsNoTriggerWhateverRestsOnItsStoredColumns`
- **Cost:** such a statement scans its table once for each stored column that it rests on, in a new database too; not measured. More updates of stale rows are [refused](last8-stored-column-refusals.md)

**Found by** an independent test of [the fixes for older stored values](sql8-unindexed-stored-column-drifts.md).

**Cause.** Only the upgrade and `CREATE INDEX` added our trigger. An FTS4 table with no columns names none, but takes them all. And a trigger with a `WHERE` in its body counted as running at every `UPDATE`.

**Fix.** `ALTER TABLE` with a `CHECK`, `CREATE VIRTUAL TABLE` and a trigger on `UPDATE` that names a virtual table are followed up as `CREATE INDEX` is (`LaterDefinition`, `LaterStops`).
The usual setup makes the virtual table before its triggers, so our trigger is dropped again once those keep the index up and nothing else needs it.
Both kinds of full-text setup are now recognized.

It misses [a dropped trigger, a later view and a rename](sql10-stored-column-search-relinked.md).

The first two tests fail without the fix. A script on real nodes failed before and holds now.
