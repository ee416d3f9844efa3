# After DROP TRIGGER, CREATE VIEW or a rename, an UPDATE took an older stored value out of a search

- **Promise:** D4, O19
- **State:** fixed
- **Test:** `StoredColumnsTest.aFullTextIndexIsProtectedWhileTheTriggerThatKeptItUpIsGone`, `whatComesToRestOnAnOlderStoredValueLaterIsProtected`; against harm from the fix, `theOwnerCanStillDropOurTrigger`, `aTriggerCanBeDroppedWhenThereIsNoRoom` and `aNewDatabaseGetsNoTriggerWhateverRestsOnItsStoredColumns`
- **Cost:** such a statement scans its table once for each stored column that a virtual table then reads with no trigger, in a new database too; not measured. If it adds our trigger, it needs room as `CREATE TRIGGER` does. More updates of stale rows are [refused](last8-stored-column-refusals.md)

**Found by** the author of [an earlier fix](last8-stored-column-rested-on-later.md), as two cases that it left out. The rename came up in the search for the same mistake.

An app dropped the trigger that kept its full-text index up, as it may for a bulk update of a column that is not searched. That `UPDATE` changed the stored value, and a search for it found nothing.
So it did if the index's `content=` named a view that was made later, or a table that got that name later.

**Cause.** None of these statements was followed up, so the table did not get our trigger.

**Fix.** `DROP TRIGGER`, `CREATE VIEW` and `ALTER TABLE ... RENAME` are followed up as `CREATE VIRTUAL TABLE` is. Our trigger goes again when the app's is back. Dropping ours is not followed up, as it is the remedy.

The first two tests fail without the fix. A script on real nodes missed the row in all three cases before, and finds it now.
