# Restores stopped at a hole in the backup, and reported success

- **Promise:** O27 to O31, O33
- **State:** fixed
- **Test:** RestoreTest.missingSegmentRefusesAllAfterIt, timeAfterTheLastMarkIsRefused, branchThatFailedDoesNotHideTheDeletedDatabaseOfItsName, catalogIsWrittenAgainOverAnAttemptOfTheSameFleetOnly; UploaderTest.mendsTheLossOfObjects, snapshotThatLacksPartNeverReplacesWholeOne; StoresTest
- **Cost:** an idle shard makes a put, a look-up and a delete every 4 s, and about five lists every 20 s; `backed_up_as_of` of an idle fleet is up to 4 s old; time not measured

An independent test of the operator's tools removed one object of a log. `backup export` gave the state before it, with exit 0.

Each reader had its own idea of a gap, and all took "nothing newer is here" for "this is current". `Chain` is now the one judge for the uploader,
`verify`, `export` and the restores. It knows how far it is complete, and the first point that lies beyond it.

A design review found more of the kind, by reading. None of these was first reproduced on the old program:

| Case | Fix |
|---|---|
| A time after the end of a backup that had fallen behind | An idle log writes a mark, so that idle and behind can be told apart. A mark also shows the loss of the last segment. |
| A snapshot's part is lost, and the sound snapshot expires | The uploader counts the parts, and expiry keeps the last whole snapshot. |
| An emptied store goes unnoticed for an hour | Each upload looks for the object before it, and the lists are made every 20 s. |
| A restored fleet whose store is away loads the earlier fleet's backup | It does so only if its own catalog's backup is there, and has nothing of the shard. No test of the project shows this one. |
| A failed branch, or a repeated delete, hides the database that had the name | `CatalogHistory` passes over both. |
| A new leader left a gap before a snapshot that was ahead of the log | It goes on from the log's end. |
| A bucket lists out of order, or cuts a list short; a put has no checksum | The list is sorted, the cut fails, and puts carry `Content-MD5`. |
| A failed `fleet restore` cannot be repeated; PostgreSQL may confirm before it syncs | The new fleet's id is kept for the repeat, and `synchronous_commit = off` is overruled. |

A backup by 923f892 has no marks, and nothing in it tells idle from behind. Refusing every time after its end would refuse most times for
most shards, so there the last state is still given. One mark for each node would cost fewer puts, but every restore would have to read all of them.

The script failed on 923f892 and holds with the fix. The unit tests use calls that came with the fix, so they were not run against the old code.
