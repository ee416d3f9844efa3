# The guards broke programs that worked on 0.4.0

- **Promise:** a program that follows the manual of 0.4.0 keeps working
- **State:** fixed
- **Test:** `e2e/src/stored-replicas.test.ts`; "gets no trigger or view of ours" in `e2e/src/pushes.test.ts`
- **Cost:** see [the design](../accepting-pushes.md)

**Found by** testers of [the guards](../guards-in-replicas.md).

| How it showed | Cause | Fix |
|---|---|---|
| An upsert of several rows was refused. | Client 0.7 numbers a statement's changes over all notes but the first. | One note covers the statement. |
| An ignored insert hid a delete, and a unique column could not be dropped. | A look-up before the insert guessed at an upsert. | A trigger after the update writes the note. |
| Beside a virtual table, no pull worked, and upserts were refused. | The client reads the schema no further. | The patch hides such tables and later triggers. |
| Each pull after growth sent all guards. | They lay at the file's end. | `RoomToGrow`. With 100 tables such a pull took 23 to 27 kB, and 12 to 20 kB on 0.4.0. |

**Tries that failed.**

- A note covered every id up to the table's highest. A tester overwrote another client's row in a gap, and hid a delete. The note now lists the new rows.
- Parents with text keys were noted too. A tester's `transform` skipped the upsert, and the note then hid a later delete. That was taken out.
- Client 0.4.4 opens no file with a trigger, and its pull is the same request as that of 0.7.1. Triggers that were hidden from it were hidden from 0.7.1 too. With no guards it overwrote another client's row. It stays refused. An existing replica still reads and pushes after its pull has failed.
- Client 0.6 does not mark the end of a replay. `conn_txn_id()` would tell, but SQL may not call it.

**What is left.** A `transform` that skips an upsert's last row has the others refused. A replica that has never pulled sends nothing for a rename, and its push has the same steps and mark as one for an earlier database.

**Other tries.** libSQL read none of eight spellings of an infinity. Keeping the hashes of a whole large push made a pull take 9 s for 10,000 rows, and 69 s for 30,000.

**In 0.6.0.** The guards are deleted, and pushes are [refused unless the owner accepts them](../accepting-pushes.md).
