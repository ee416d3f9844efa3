# A keyed job that was made again said `done` for a database that lacked the migration

- **Promise:** Making the same job again catches up the databases that were restored meanwhile
- **State:** fixed
- **Test:** `JobRepeatsTest.aKeyedOneWhoseRecordWasDroppedCatchesUpARestoredDatabase`
- **Cost:** A migration's log entry takes 8 more bytes, and its mark about 4. The fix needs level 5.

The tester of the last fixes found it. A keyed migration ran, a restore undid it, and 101 later jobs dropped its record. The same call then made a new job, which counted the database as `done` without running. Release 0.4.0 runs it, and so does another key.

**Cause.** It came with 3aed261a, where two fixes meet. `JobDesk.refFor` derives the id from the request, so that [a lost ledger runs nothing twice](keyed-job-after-lost-ledger.md). And `JobMarks.has` counted a mark that the owner had undone, so that [a job's second visit keeps the undo](undone-migration-runs-again.md). A database could not tell the new job from a second visit of the old one.

**Fix.** A mark names the job's *making*, which is its number and the time at which it was made, in place of a flag. An undone mark bars only that making. So a repeat after a lost ledger also runs where the migration was undone, as in 0.4.0.

| Other ways, on paper | Why not |
|---|---|
| A random id | A migration runs twice after a lost ledger. |
| Undone marks never count | A job whose outcome was lost runs again where its owner has undone it. |
| `skipped` or `failed` for an undone mark | That is wrong for the job that did run there. |
