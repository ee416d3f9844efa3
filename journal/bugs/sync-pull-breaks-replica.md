# A pull after a conflict left the replica unreadable

- **Promise:** both of Turso's clients work
- **State:** fixed
- **Test:** "gets past a conflict that a pull … has met" in `e2e/src/pushes.test.ts`; `PushTest.aRowThatFailsMayBeDeletedOrWrittenAgain`
- **Cost:** from level 5 on, a pull from a database that has had no push runs SQLite on a worker, and sends a few more pages. Not measured.

**Found by** a tester of [the fix to pushes](sync-push-half-commits.md). An unsent row broke a `UNIQUE` constraint against the server's rows. After the next `pull()`, the client could not read its file, with the unsent writes in it.

**Wrong guess.** It was filed as a fault that no server can mend, since a pull does not name its replica.

**Cause.** The client makes the table `turso_sync_last_change_id` if the pulled pages lack it, and takes on that schema before the pull has committed. If the pull then fails, it is left with a schema that its file does not have.

**Fix.** `PullPlanner` adds the empty table to the pages that it sends, and leaves the database as it is. The revision names those pages, so the next pull sends the true ones again.
The app must also be able to get past the conflict, and a replica cannot take a change back. So `FailedRows` forgives a row that fails if the same push later deletes it, or writes all of it again.
