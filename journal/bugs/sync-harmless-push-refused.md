# Harmless pushes are refused, and hold up the later ones

- **Promise:** a program that follows the manual of 0.4.0 keeps working
- **State:** fixed
- **Test:** `e2e/src/push-merge.test.ts`; `PushTest`
- **Cost:** see [the design](../accepting-pushes.md)

**Found by** testers of [the fix to pushes](sync-push-half-commits.md), and of [the later refusals](sync-push-differs-from-replica.md).

| Push | It looks like | State |
|---|---|---|
| An insert under a trigger such as `SET email = lower(NEW.email)` | A counter | Fixed. A `NEW` value that the push gives is what the replica's trigger saw. |
| `SET k = 'Ann'` on the `NOCASE` key `'ann'`, or the save of a row whose columns are all in its key | `UPDATE OR REPLACE` of a key | Fixed. A replica with [guards](../guards-in-replicas.md) cannot change a key. |
| A parent's delete, and the insert of an equal row under another rowid | A change of its rowid | Fixed in the same way |
| An upsert of an existing row with an `INTEGER PRIMARY KEY` | A new row with another client's id | Fixed. The replica notes that it had the row. |
| A delete and an insert of one key, under a delete trigger that writes | A `REPLACE`, which fires no such trigger | Fixed. The replica notes that the delete came before the insert began. |
| One statement's upsert of several such rows | New rows | Open. It passes after a pull, which now fails if they are new. With children, it needs a `transform` before any pull. |
| A parent that is deleted and put back, with foreign keys on | The same with them off, which keeps its children | Open |

**Tried for the open ones,** with the real client. A trigger noted each upserted row, but the statement's later changes overwrote all notes but 1 of 667.
A trigger noted `pragma_foreign_keys`, but the app's statement then never committed. They stay refused, because their look-alikes lose rows in silence.

**Tried for keys, and undone.** An update of only the key passed if it respelled the key, set every column, or set a rowid. A tester of that change moved a key to one that another row had, by `UPDATE OR REPLACE` or beside another client's insert.
The push was confirmed, the old row stayed, and the other row could be respelled. The client sends no old key, so every update of only the key is refused where a replica has no guards.
`PushTest.aKeyThatChangesToAnotherRowsIsRefused` failed before that. The harmless cases are `aKeyMayBeSpelledAnewOrSavedWithItsWholeRow` and `aRowidMayBeSetToItself`.

**Tried for upserts, and undone.** The shard logged what each pull had brought. A push has only the client's count of pulls, so the host took the oldest version of any replica with that count, and looked for the row there.
A later row was the replica's own if its commit had also moved the replica's mark. A row that the push left as it was always passed. A tester then overwrote acknowledged rows in six ways:

| Case | Wrong guess |
|---|---|
| Two replicas insert `'Untitled'` under one id, and one edits its row | Equal rows are the same row. |
| The replica deletes its last row, and two clients reuse the id. Or only an older replica had that id. | A rowid names one row for good. |
| A pull's answer is lost, or the pull meets a conflict | The client counts the pulls that we count. |
| The replica began offline | Every replica that pushes is in the log. |

The first five could be mended, by asking that the row has lived without a gap since the oldest version of any replica. One abandoned replica would then bring the refusals back.
The last cannot, since that push has the same count as one from a replica that has just been filled. So all of it was taken out. "Does not overwrite a row that has taken the id of one which it had" in `e2e/src/sync.test.ts` failed before that.

**In 0.6.0.** The rules that refused these pushes are deleted. All pushes are [refused unless the owner accepts them](../accepting-pushes.md), and then run as they are.
