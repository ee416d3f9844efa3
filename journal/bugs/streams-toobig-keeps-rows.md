# A statement that met value_bytes kept the rows it had changed

- **Promise:** U16
- **State:** fixed
- **Test:** `LimitsTest.limitNeverLeavesAStatementHalfDone`, `LimitsTest.valueThatIsRefusedBeforeAnyRowHasChangedLeavesTheTransactionOpen`
- **Cost:** such a statement now loses its transaction; time not measured

An independent test of streams doubled a column in a transaction. The third row got `SQLITE_TOOBIG`, and `COMMIT` kept the first two.

SQLite keeps a journal for a statement only if compiling it shows a constraint or a function that may fail. Going through the limits: those
of time, memory, disk and the answer roll the transaction back, and those of patterns and costly functions are in functions. That leaves
`value_bytes` and the depth of triggers. A write that fails on either now loses its transaction, unless the row hook saw no row change or
the rollback detector saw the statement undone.

Losing the transaction at every `SQLITE_TOOBIG` was rejected, since programs may go on after one oversized `INSERT`. `changes()` cannot tell
whether the statement was undone, as it is zero either way. The first version matched only the older wording of the error for triggers,
which SQLite 3.54 has changed.

One case that is no limit stays as in SQLite: an `INSERT OR IGNORE` of several rows into a `STRICT` table keeps the rows before one of the
wrong type. The test failed on 923f892 and passes now. The script was seen to fail there, and holds with the fix.
