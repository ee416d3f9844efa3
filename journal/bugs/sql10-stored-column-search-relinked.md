# After DROP TRIGGER, CREATE VIEW or a rename, an UPDATE takes an older stored value out of a search

- **Promise:** D4, O19
- **State:** fixed
- **Test:** `StoredColumnsTest.aFullTextIndexIsProtectedWhileTheTriggerThatKeptItUpIsGone`, `soIsOneWhoseViewComesLater`, `orWhoseViewsViewDoes`, `orWhoseTableGetsItsNameLater`, `orWhoseColumnDoes`
- **Cost:** none

**Found by** the author of [an earlier fix](last8-stored-column-rested-on-later.md), as two cases that it left out. The rename came up in the search for the same mistake.

An app dropped the trigger that kept its full-text index up, as it may for a bulk update of a column that is not searched. That `UPDATE` changed the stored value, and a search for it found nothing.
So it did if the index's `content=` named a view that was made later, or a table that got that name later.

**Cause.** None of these statements is followed up, so the table does not get our trigger.

**Tried, and undone.** ca45ecde followed up `DROP TRIGGER`, `CREATE VIEW` and `ALTER TABLE ... RENAME` as `CREATE VIRTUAL TABLE` is. The search then found the row in all three cases.
But plain SQL in new databases suffered: [many views ran out of time](sql11-create-view-quadratic.md), [the last rowid was lost](sql11-drop-trigger-zeroes-rowid.md), and [our trigger outlived the search](sql11-drop-trigger-leaves-stop.md). Those are far more common than this bug.

**In 0.4.0.** No statement is followed up any more. Each of these updates is refused by [the check at the write](../stored-columns.md), which goes by the schema as it is then.
