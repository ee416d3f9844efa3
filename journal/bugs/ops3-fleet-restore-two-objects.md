# After a fleet's restore, two objects answered for one database

- **Promise:** B5, B9, B10, C1, C3, O33
- **State:** fixed
- **Test:** FleetRestoreTest
- **Cost:** none

An independent test of the operator's tools killed a fleet just after a move, when only the source's backup lacked it. In the restored fleet the database's token
wrote to the source and the group's to the target, and the source outlived the delete. A plain delete in the last seconds left an object that answered, too.

The restore trims the whole catalog, and so the source's last entry. A live fleet trims only behind a `LastEntries`, which tells a shard that it has missed something.
The backup's tail had none, so `CatchUp` took the source to be up to date, and kept the unknown object. `CatalogRestore` now writes `LastEntries` for all that it read.

Rejected: removing every unknown object at a restore. With no entry missed, such an object may be the last copy of data that the catalog has lost.
