# A fleet's restore undid the last confirmed deletes and settings

- **Promise:** B10, N5
- **State:** fixed
- **Test:** RevocationsTest.soIsADeleteAndItsRepeat, soIsARotationAndASettingButNoCreate, `e2e/src/backup.test.ts`
- **Cost:** With a backup, each delete and change of settings waits for one upload. While the store is away they take effect, but get 504.

The list of known bugs had it. A deleted database answered again after the restore.

**Cause.** Only rotations and revocations waited for the catalog's backup.

**Fix.** Deletes of databases and groups, and changes of a database's or an organization's settings, now [wait in the same way](backup-fleet-rotation.md).
Each may add a tiny segment, so the catalog also takes a snapshot after 50,000 segments.

**Set aside.** Waiting only for blocks and suspensions. Undoing a setting that allows more can destroy data too, as when a removed expiry comes back.
