# Computing stored columns again orphaned rows

- **Promise:** D4, P19
- **State:** fixed
- **Test:** `IndexUpgradeTest.whatTheIntegrityCheckMissesIsRebuiltToo`, `ConversionTest.storingColumnsAnewHarmsNothingElse`
- **Cost:** none

An independent test of [that fix](streams-stored-column-upgrade.md) found it before any release. The `UPDATE` ran with foreign keys and triggers off, so children and a full-text index kept the
old value. It also refused a file whose column needs a function of the app's. Such tables are now left alone. Running the app's triggers in an upgrade would do more than follow the column.
