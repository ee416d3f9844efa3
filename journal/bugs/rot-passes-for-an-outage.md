# Rot in a store passed for an outage

- **State:** fixed
- **Test:** `DamagedBackupTest.objectThatKeepsFailingIsNamedAndReplaced`, `EveryObjectTest`, `e2e/src/backup-damage.test.ts`

The tester of outside systems found it. MinIO answers the read of an object with a flipped bit with 503. A rotten part was never replaced, and `backup verify` did not name it. A rotten manifest stopped its shard's backup for good.

Every error of the store was `UNAVAILABLE`, and only a wrong checksum counted as damage. `PatientStore` now reads another object after each failure, and calls one damaged that keeps failing alone.
The sweep used to delete a damaged bundle at once. It now keeps it for the retention, since an unreadable one may come back. `verify` names every damaged part, and not only the first.
