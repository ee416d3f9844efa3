# A partial index from an older SQLite kept rows that it should not have

- **Promise:** O19, D4
- **State:** fixed
- **Test:** `IndexUpgradeTest.whatTheIntegrityCheckMissesIsRebuiltToo`, `noStatementUsesAnIndexUntilItHasBeenRebuilt`, `IndexBacklogTest`, `StaleIndexesTest`; for the refusal, `sql.KnownBugsTest.anIndexThatRelease020LeftStaleIsMendedBeforeTheFirstStatementHoweverLongThatTakes`, expected to fail
- **Cost:** one check and one commit for each database with such indexes, and page 1 is copied at each commit; not measured. Where the check does not fit in one request, every computed index is rewritten, and requests are slow until then

**Found by** an independent test of upgrades.

**How it showed.** 3.40 rounds 2.675 up and 3.54 down. After the upgrade, or an upload, an index `WHERE round(price, 2) > 2.67` gave a row that a scan did
not, even once it was deleted.

**Cause.** Indexes were rebuilt only if `integrity_check` failed, and that does not notice a partial index's extra entries.

**Fix.** Partial indexes are always rebuilt. Release 0.2.0 had already stamped such databases with the new SQLite's version, so the stamp is now
that version plus 500 (`WriterMark`), and a database with the plain one is looked at again. It has been in use, so it must not
be locked out by a rebuild that is too large: that look gets half of the request's time.

| Another place for the mark | Why not |
|---|---|
| The header's reserved bytes | The file format demands zeros there, and exports go to other tools. |
| The database's record in its shard | It would have to follow branches, moves, restores to the past and backups. |

The script failed on 923f892 and holds now.

**Second fix.** A look that passed a limit was given up for good. Now its commit lists the indexes in a view (`IndexBacklog`), and each later request rebuilds some, with a commit for each and no `integrity_check`.
If the client left during the look, the next write used to set the mark; now the next request makes the list. And streams that had waited for the upgrade each did it again, with no bound but their whole time.
The test of what was left failed before, and passes unchanged. On real nodes, through 0.1.0 and 0.2.0, with `request_millis` at 3 s and two writers, eight stale indexes of 150,000 rows were right about 6 s after the first request.

| Weighed | Why not |
|---|---|
| Letting the look outlast its request | The watchdog, the edge and a handover all count on a request's deadline, and the write lock would be held with no bound. |
| Keeping the progress in memory, and the old mark | A database that sleeps between requests would start again each time. |
| Failing requests until the list is empty | Most such databases are sound, and have worked until now. |

**Left.** Until its turn, an index on the list gives what 0.2.0 left in it. One that alone passes a limit stays so, and its host logs that: SQLite builds an index in one statement.

**In 0.4.0.** What was left no longer gives a wrong answer. An index stays listed until it is rebuilt or dropped, and [a statement whose plan opens it is refused](../stored-columns.md#stale-indexes).
