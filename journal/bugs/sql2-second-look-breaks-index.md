# Computing stored columns again corrupted an ordinary index

- **Promise:** D4
- **State:** fixed
- **Test:** `ConversionTest.storingColumnsAnewHarmsNothingElse`
- **Cost:** none

An independent test of [that fix](streams-stored-column-upgrade.md) found it before any release. `quick_check` does not report a large integer that 0.2.0's `ALTER COLUMN` left in a `REAL` column.
The `UPDATE` rounded it, as reads already did, but only computed indexes were rebuilt. Now all are, if the table then fails its check.
