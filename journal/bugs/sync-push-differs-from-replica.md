# An accepted push gave the server other rows than the replica had

- **Promise:** both of Turso's clients work, and acknowledged writes survive
- **State:** fixed
- **Test:** `e2e/src/push-merge.test.ts`; `PushTest`
- **Cost:** see [the design](../accepting-pushes.md)

**Found by** an independent tester of replicas. The fixer found the last four with the real client, 0.7.1, and by reading the first fix.

| In the replica | On the server | Cause | Now refused by |
|---|---|---|---|
| A `REPLACE` | A delete trigger ran. With a `NOCASE` key, the children were deleted. | It is sent as a delete and an insert. Only foreign keys were checked, and keys were compared as bytes. | `ReplacedRows`, which compares the two rows in each unique index |
| A row got another key | Its children were deleted. | The same form, or the app's own delete and insert, as the manual advised. The child's update then found no row. | `ReplacedRows`, if the other columns are the same, and `FailedRows` |
| A trigger took the first free row, or shifted two columns | It did so twice. | Only a column that was computed from itself counted as doubled. | `DoubledWrites`, for whatever the trigger has read before it writes it |
| A trigger counted through a view, or through a second trigger (found by the fix's tester) | It counted twice. | Only the texts of one event's triggers were read. | `DoubledWrites`, which follows views, and the triggers that set one off |
| A change of a row with a `NULL` key | Nothing | It is sent as `WHERE key = NULL`. | `PushedRowids` |
| `UPDATE OR REPLACE` of a key | Nothing | It is sent as `SET key = 2 WHERE key = 2`. | `ChangedKeys`, unless it [looks like a harmless one](sync-harmless-push-refused.md) |
| A delete under `INTEGER PRIMARY KEY DESC` | Another row was deleted. | The client sends its rowid for that column. | `PushedRowids` |
| An update, and then `DROP COLUMN` | The update landed in the next column. | The client names a change's columns only when it pushes. | `ShiftedColumns` |
| A delete, and then a rename of its table | It went by the replica's rowid. | The client no longer knows that table's key. | `Push`, unless it drops the table |
| A changed key, and then a delete of that row | The row stayed. | `FailedRows` forgave our own refusal, as if a constraint had failed. No release had this. | `Push` |

**Set aside.** To serve a `REPLACE` with triggers off: an app's own `DELETE` and `INSERT` had the very same steps in a run, since the client lost the trigger's row. Only the mark's number differed, and a commit between the two moves it as well.
To find a `NULL` key by `IS`: several rows may have one.

**Later.** [Guards in the replica](../guards-in-replicas.md) refuse a rename, and a new key in any form. `NarrowedUpsert` keeps an upsert from firing the `UPDATE OF` triggers of columns that keep their values.
If the app did set such a column, the replica's trigger has run, and the push has its changes.

**What is left.** A table that the replica has made itself has no guards until it has been pushed and pulled. No byte of ours reaches the replica before that.

A trigger's change comes before the update that fired it. With `WHEN new.edits = old.edits`, the save of a whole row then puts the old stamp back on the server. These two runs began with the same row and that trigger:

| The app's statements | `edits` in the replica |
|---|---|
| `SET body = 'b', edits = 0` | 1 |
| `SET edits = 1`, and then `SET body = 'b', edits = 0` | 0 |

Both pushed `SET edits = 1` and then `SET body = 'b', edits = 0`, with the mark 3. So no answer to that push is right for both, and a refusal would strand both for good.
A note from inside the app's trigger could tell them apart, but notes are lost in statements of several rows.
See also [the clients' own faults](clients-own-faults.md).

**In 0.6.0.** No rule could catch every case. Pushes are [refused unless the owner accepts them](../accepting-pushes.md), and with them a stated merge.

The first version of that change deleted one check too many. A tester showed that a pushed `DELETE` took another row if the replica had since renamed the table, or if its key was `INTEGER PRIMARY KEY DESC`. The client then sends its own rowid. That takes no guess to see, and breaks the rule that rows are found by primary key, so `PushedKeys` refuses it again.
