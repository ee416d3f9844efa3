# A push did not say what its replica had pulled

- **Promise:** acknowledged writes survive, and a change is applied once
- **State:** fixed, but for a limit
- **Test:** `e2e/src/push-merge.test.ts`; for what a pull loses inside the replica, `pull-loses-unsent-change` in `e2e/known`, a stated limit
- **Cost:** see [the design](../accepting-pushes.md)

**Found by** independent testers of clients. The fixer of pushes found the last one in the client's source.

**Cause.** A pull has the revision and not the client's id, and a push has the id and not the revision. Each harmful push was one that another replica could rightly send.

| How it showed | Fix |
|---|---|
| After a pull, an unsent row overwrote another client's row with the same id. | A trigger in the replica fails that pull. |
| After the server had dropped a column, an unsent value landed in another. | The revision has the order of the columns, and a trigger fails the pull if they have moved. |
| The next database of a name got the last one's rows. | A change's number has its database's tag. |
| What was pushed while a pull's answer was on its way was applied again. | The count of pulls says which applied changes the replica still holds, and their hashes are kept. |

A tester of that fix had harmless pulls refused: after the replica's own `DROP COLUMN`, and for an update of an earlier column. `MovedColumns` now heeds the columns that the replica has itself dropped or added. That also mends another tester's find: the value of a column that the replica had added landed in one that the server had added.
Guarding only the moved columns was tried, and failed. After `DROP c`, the replay of `SET a = 7, c = 2 WHERE id = 1` became `SET a = 7 WHERE id = 2`, which a trigger cannot tell from the harmless update.

**Tried earlier.** The mark's number alone told a replayed insert from a `REPLACE` only until the app wrote again, or pulled twice.

**What is left.**

- A repeat is not known if it has over 1,000 changes, or if a trigger or a new column has altered it. It is then applied again, as before. Past 1,000, that replica's next pulls do not check ids either, since they would fail on its own rows.
- A last column that is dropped, and another that is added, look like a rename. Refusing both would strand every replica with unsent rows after a rename.
- After a drop, a replay looks for the wrong key if the key has moved, or if an update has set the old last column. Where it finds no row, no trigger fires, and the change is lost.

**In 0.6.0.** Pushes are [refused unless the owner accepts them](../accepting-pushes.md), and with them the rule that a push which overlaps a pull is sent again.
