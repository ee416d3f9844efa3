# A database could not be dumped if a virtual column failed in `json_patch`

- **Promise:** P22
- **State:** fixed
- **Test:** `ConversionTest.dumpComesBackWhateverItsFailingColumnIsCalled`
- **Cost:** none

An independent test of clients found it. It is [that bug](ops3-dump-virtual-column.md) by another way.

**Cause.** The error of a function behind `CostlyFunctions` comes as the cause of another, and any error with a cause was taken for a limit's. The cause is now judged too.
