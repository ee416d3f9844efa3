# In a UTF-16 database, some functions read a blob as UTF-8

- **Promise:** P15
- **State:** fixed
- **Test:** `EncodingTest`
- **Cost:** none

An independent test of clients found it. `instr`, `replace` and `trim` of a blob gave other answers than SQLite, in stored columns too.

**Cause.** `CostlyFunctions` passes such a call to an empty connection, whose database was in UTF-8.

**Fix.** A call with a blob goes to a connection in the blob's own encoding. To take the owner's encoding once would not do, since a connection outlives an upload that changes it.
