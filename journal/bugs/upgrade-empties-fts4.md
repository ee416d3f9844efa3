# The upgrade emptied an FTS4 index that it had just rebuilt

- **Promise:** O19, D4
- **State:** fixed
- **Test:** `IndexUpgradeTest.aRebuiltFts4IndexOutlastsALaterStepThatIsUndone`
- **Cost:** none

**Found** while [fixing FTS4's spelling](full-text-old-spelling.md), before any release.

**How it showed.** After the upgrade every search of a rebuilt FTS4 table found nothing, with no error. It took a later step that was undone, such as the work on another full-text index. Uploads run the same code.

**Cause.** FTS4 holds new words in memory. We set a savepoint to have it store them, but only after loading the schema again. At a savepoint FTS4 runs a statement on itself by name, which then reached
a new instance of the table. The old one kept its words until the commit, or dropped them at the first `ROLLBACK TO`.

**Fix.** `Connection.executeUnchecked` sets the savepoint itself, before it forgets the schema.

The test found 0 of 6 rows without the fix. A real upgrade from 0.1.0 finds all 6 with it.
