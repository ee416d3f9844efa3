# A script that ended with a COMMIT passed for a dump, and lost its PRAGMA

- **Promise:** P1
- **State:** fixed
- **Test:** `ForeignKeysOffTest.aDumpMayCloseItsStreamOnlyIfTheDatabaseHadNoTables`
- **Cost:** a dump that is sent as a script beside other tables needs a last line that turns the keys on

**Found by** a reader of the known bugs. After `PRAGMA foreign_keys = OFF; BEGIN; …; COMMIT` in `executeMultiple()`, the next `DELETE` cascaded.

**Cause.** The last word of a script was taken as a sign that its `PRAGMA` was meant only for it.

**Fix.** `KeysRule` keeps that exception only for a database that had no tables.
