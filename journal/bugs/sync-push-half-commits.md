# A push that failed in one row committed the others, and triggers wrote their rows twice

- **Promise:** a transaction commits whole or not at all; past a limit, nothing is changed
- **State:** fixed
- **Test:** `PushTest`; "a push" in `e2e/src/pushes.test.ts`
- **Cost:** a push runs on a worker, and its connection is not used again. Not measured. A refused change holds up a replica's later ones until the app's `transform` leaves it out.

**Found by** an independent test of replicas, and a review of the manual. A local transaction of `@tursodatabase/sync` inserted a 9 MB row and deleted the old one. `push()` threw, and after a pull neither side had either row.
The tester also saw a local `INSERT OR REPLACE` of a parent delete its children on the server. While reading the wire, the fixer found that an update of a text primary key was acknowledged and dropped: the client sends `SET k = 'b' WHERE k = 'b'`.

**Cause.** Each step of a push depends only on `not is_autocommit`, and most errors leave SQLite's transaction open. So the rest committed, with the mark that says how far the replica has been applied.

**Fix.** `Pipeline` knows a push by its second step, and `Push` rolls it back at the first failure. The whole batch gets the error, since the client ignores any error of an `ADD COLUMN`.
Foreign keys are deferred, or a child that was written before its parent would block the replica for good. A push is refused where the server cannot know the right result: doubled writes of a trigger, a replaced parent, and a changed key.

**Tries that failed.** The first plan was to turn triggers and foreign keys off in a push, so that the server would mirror the replica. Runs of the real client, 0.7.1, ruled that out:

| In the replica | In its push |
|---|---|
| One `INSERT` of three rows, whose trigger logged three | Two rows of the log |
| A `DELETE` that cascaded to two children | One child's delete |
| A `REPLACE` that cascaded to one child | No child's delete, just as with foreign keys off |
| An `INSERT`, and a pull before the push | The log's row twice, since the pull replays local changes with triggers on |

So a mirror would both lose and double rows. Skipping the delete of a `REPLACE` would be right with foreign keys off, but with them on it would give a deleted parent's children to a new one with the same rowid.

**Later finds** of an independent test of clients. A table that a replica rebuilt was dropped on the server, by the same half commit. And one replica's push deleted or overwrote another's row, since the client sends its own rowids.
`Push` now refuses a change that finds its row by rowid alone, and an insert whose integer key is taken. See [what no server can recognize](clients-own-faults.md) for the rest.

**A tester of the fix** found three more things.

- A parent that came back later in the push, or under another id, still lost its children. `ReplacedParents` now follows the deleted keys through the whole push.
- Harmless pushes were refused, for a trigger that could not fire, a column of another table, a `DROP` of what was gone, or the rows of a scratch table that the same push drops. Those pass now. Three are still refused:
  a trigger such as `SET b = lower(NEW.b)`, a deleted parent whose id the next row takes, and an update that sets the key of a row that another client has deleted. The last two look the same on the wire as the harmful cases.
- After a push that was refused for a conflict, the next pull breaks the replica. See [the clients' own faults](clients-own-faults.md).

The refusal of a taken integer key also hits a replica's upsert of its own row, which the client sends in the same form. An independent tester found that. The refusal stays, since without it another client's row is lost in silence.

**In 0.6.0.** A push is still whole or not at all. The refusal of rows that a trigger would write again is gone: pushes are [refused unless the owner accepts them](../accepting-pushes.md), and with them that the server's triggers fire.
