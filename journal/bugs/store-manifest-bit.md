# One flipped bit in RocksDB's manifest made an only host delete its tables

- **Promise:** O22, F3
- **State:** fixed
- **Test:** `RecoveryTest.onlyCopyLosesNoFileToAnyManifestRecordThatRunsPastTheEnd`, `folderInUseIsLeftAlone`
- **Cost:** A start opens the tables and reads the log (up to 192 MiB) twice; not measured

An independent test of the store found it. RocksDB takes a record whose length runs past the file's end for a torn tail, opens at the earlier
state, and deletes the tables that this state does not name. With no checkpoint left, `LoggedStore` then deleted the log as well.

`StoreFolder` now opens the tables read-only and has `LogRecovery` judge them with the log, before anything is opened for writing. A used log
beside tables with no checkpoint is corruption. The test damages each record of a manifest in turn, and failed before the fix.

RocksDB takes no lock for a reader, so a second node that was started on a running node's folder could have judged a store that was changing,
and set it aside. The data folder therefore has a lock of its own, taken first. That also ends a smaller find: such a node deleted the
running one's `reserve`.

Not covered: a folder of format 1 is opened for writing once, to be migrated, before it is judged.
