# Some statements are refused beside an older SQLite's stored values

- **Promise:** P17, D4
- **State:** partly fixed
- **Test:** `StoredColumnsTest.anyUpdateWorksOnceTheIndexOnAnOlderStoredColumnIsDropped`; expected to fail: `sql.KnownBugsTest.anyUpdateWorksAfterAnOlderStoredColumnIsIndexed`, `anOlderStoredColumnThatATriggerNamesCanBeIndexedLater`, `theInputOfAnOlderStoredColumnThatHasACopyCanBeRetyped`, `anyUpdateWorksBesideAStoredColumnThatEmbedsWrittenJson`
- **Cost:** none

**Found by** a review of changed tests, and an independent test. Two tests that demanded a successful `UPDATE` after `CREATE INDEX` had been changed to expect our refusal. Their old forms are the first two above.

**Cause.** The value has to change, and SQLite would not tell what rests on it. No data is lost, and the error gives the remedy.

**Tried.** Computing such columns again at the upgrade made the first test pass, and [was taken out](sql6-stored-column-indexed-later.md), as it broke `CHECK`s and full-text indexes.
[Copying stored values](last8-dump-import-recomputes.md) ended `ALTER COLUMN`'s refusal, except where it retypes their own input, or the table fails `quick_check`.

**Set aside, by reasoning.** A trigger that first sets the row's inputs to themselves: the app's triggers would run twice, the second time with the old value.

**Not tried.** Dropping our trigger at `DROP INDEX`.

**In 0.4.0.** With [the check at the write](../stored-columns.md), nothing is refused once the index is gone, an `UPDATE` that sets an input to its own value runs, and the remedy is one statement. An `UPDATE` that would do harm is still refused.

**Beside plain SQLite.** We ran five of the tests' statements on their own files, with the plain 3.54.1 library.

| Statement | Plain SQLite | Here |
|---|---|---|
| A search of an older full-text index for a real's new spelling | Misses the rows | The same |
| A count of the stale values in a `UNIQUE` stored column | Has stale values | Has them only where the new value is taken |
| A read of the mistyped `STRICT` table | Fails | The same |
| An `UPDATE` beside an older stored key | Corrupts the index | Refused |
| An `UPDATE` beside a stored column with written JSON | Corrupts the index | Refused |
