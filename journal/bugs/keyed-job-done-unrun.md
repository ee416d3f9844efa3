# A keyed job that is made again says `done` for a database that lacks the migration

- **Promise:** Making the same job again catches up the databases that were restored meanwhile
- **State:** open
- **Test:** `JobRepeatsTest.aKeyedOneWhoseRecordWasDroppedCatchesUpARestoredDatabase`, expected to fail
- **Cost:** none

The tester of the last fixes found it. A keyed migration ran, a restore undid it, and 101 later jobs dropped its record. The same call then made a new job, which counted the database as `done` without running. Release 0.4.0 runs it, and so does another key.

**Cause.** It came with 3aed261a, where two fixes meet. `JobDesk.refFor` derives the id from the request, so that [a lost ledger runs nothing twice](keyed-job-after-lost-ledger.md). And `JobMarks.has` counts a mark that the owner has undone, so that a job's second visit keeps the undo.

**Why it is open.** A database cannot tell the new job from a second visit of the old one. These ways were weighed from the code, and none was built:

- With a random id, a migration runs twice after a lost ledger, which is worse.
- If undone marks do not count, a job whose outcome was lost runs again where its owner has undone it.
- `skipped` or `failed` for an undone mark would be wrong for the job that did run there.

**Left to try.** A mark could also name the making of the job, and an undone mark would bar only that making. That changes the stored marks and a migration's log entry, and a repeat after a lost ledger would override an undo.
