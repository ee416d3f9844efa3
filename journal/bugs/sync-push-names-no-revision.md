# A push does not say what its replica had pulled

- **Promise:** acknowledged writes survive, and a change is applied once
- **State:** open
- **Test:** `pull-overwrites-anothers-row`, `push-during-pull-repeats`, `push-lands-in-another-column` and `push-reaches-next-database` in `e2e/known`, expected to fail
- **Cost:** none

Three of these are among [the clients' own faults](clients-own-faults.md). The fixer of pushes found the fourth in the client's source, and a run confirmed it.
A pull takes the mark from the pages that it brings. If a push commits after those were read, the pull numbers its changes anew, and the next push brings them again.

**Cause.** A pull has the revision and not the client's id, and a push has the id and not the revision. In all four, the harmful push is one that another replica could rightly send.

**Tried, with the real client and no change to the server.**

| Idea | What the run showed | Why it was not built |
|---|---|---|
| Tell replayed changes by their numbers | A replayed insert of a taken id came as a delete and an insert, with the mark 2. The app's own `REPLACE` after the pull had the same steps, and the mark 4. | It tells nothing once the app has written after the pull, or has pulled twice. So a loop of pulls and pushes would only overwrite one turn later. |
| Put the revision into the numbers, by sending a table `turso_cdc` with one high row | The client went on from it: with 8,000,000 pulled, its mark was 8,000,002. | That table is private to the client, and its columns depend on the client's version. It would name the database and the pull, but still not the replayed changes. |

**Only reasoned through.** To refuse a push once a later pull has been logged would strand a replica whose pull has failed on a conflict. To refuse a push to a database that nobody has pulled would stop a replica that began offline.
