# A REPLACE that failed in an index's expression kept its delete

- **Promise:** D14
- **State:** fixed
- **Test:** `VectorSearchTest.replaceThatFailsInAnIndexKeepsTheRowThatItWouldHaveReplaced`
- **Cost:** none until a statement fails

The engineer who added vectors found it by writing bad ones. SQLite keeps no journal for a statement that writes one row. `REPLACE` deletes the row that
conflicts in one unique index, and then computes the next index's expression. If that fails in an open transaction, as on malformed JSON or a vector of the wrong length,
the statement gives its error and the old row stays deleted. The `sqlite3` shell of 3.40.1 does the same.

Now an `INSERT` or `UPDATE` that fails with `SQLITE_ERROR` after it has deleted a row, and before it has stored one, loses its transaction.
That is more than is needed where SQLite did keep a journal, as for a conflict on the rowid. Telling the two apart would
take the rollback detector in every transaction that has a `REPLACE`.
