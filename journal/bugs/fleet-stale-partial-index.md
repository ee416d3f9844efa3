# A partial index from an older SQLite kept rows that it should not have

- **Promise:** O19, D4
- **State:** partly fixed
- **Test:** `IndexUpgradeTest.whatTheIntegrityCheckMissesIsRebuiltToo`, `databaseThatWasInUseOpensEvenIfThereIsNoTimeForIt`, `ConversionTest.whatTheIntegrityCheckMissesIsRebuiltToo`; for what is left, `session.KnownBugsTest.anIndexThatRelease020LeftStaleIsMendedHoweverLongThatTakes`, expected to fail
- **Cost:** one check and one commit for each database with such indexes, and page 1 is copied at each commit; not measured

**Found by** an independent test of upgrades.

**How it showed.** 3.40 rounds 2.675 up and 3.54 down. After the upgrade, or an upload, an index `WHERE round(price, 2) > 2.67` gave a row that a scan did
not, even once it was deleted.

**Cause.** Indexes were rebuilt only if `integrity_check` failed, and that does not notice a partial index's extra entries.

**Fix.** Partial indexes are always rebuilt. Release 0.2.0 had already stamped such databases with the new SQLite's version, so the stamp is now
that version plus 500 (`WriterMark`), and a database with the plain one is looked at again. It has been in use, so it must not
be locked out by a rebuild that is too large: that look gets half of the request's time, and a failure is logged and passed over. Such a database stays as 0.2.0 left it.

| Another place for the mark | Why not |
|---|---|
| The header's reserved bytes | The file format demands zeros there, and exports go to other tools. |
| The database's record in its shard | It would have to follow branches, moves, restores to the past and backups. |

The script failed on 923f892 and holds now.

**Left.** A database that 0.2.0 has used opens as it is if its second check passes a limit, and its host logs that. Failing would lock its owner out of a database that worked. A check in steps, apart from any request, was not tried.
