# A file or dump that needs a collation or function of the app's is refused

- **Promise:** P19, P24
- **State:** partly fixed
- **Test:** `AppCollationTest`; for what is left, `transfer.KnownBugsTest.aDumpWithACollationOfTheAppsIsImported`, expected to fail
- **Cost:** none

An independent test of clients found it. A file is refused if an index has such a collation, or a `CHECK` such a function. Without the index it is taken, but its own dump was refused. Each error names what is missing.

**Fix, for the dump.** It creates such a table with `BINARY`, and puts the true definition back once the rows are in. That is not done for a table with a stored column, which the stand-in could compute wrongly.

**Left.** A stand-in for the collation would build or check the index in another order than the app's, and so call a sound index corrupt, or make one that is corrupt for the app.
To take the file unchecked would give a table that cannot be written, in a file that cannot be repacked.
