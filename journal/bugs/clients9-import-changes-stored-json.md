# An import changed a stored column that embeds JSON

- **Promise:** P19, D4
- **State:** fixed
- **Test:** `ConversionTest.aStoredValueThatEmbedsWrittenJsonIsImportedAsItIs`, `StoredColumnsTest.theUpgradeKeepsWrittenJsonAndStillComputesOlderJsonAgain`
- **Cost:** if an index, a `CHECK`, a key, a trigger or a full-text index may read the column, the table gets our trigger. That [refuses](last8-stored-column-refusals.md) an `UPDATE` of such a row unless it changes the input or sets it as JSON. The table's older values are then kept too. One more scan of a stale column; not measured

**Found by** an independent test of clients, whose script was lost. A new one imports eight kinds of column to real nodes: with no index, one on the column, and a partial one elsewhere.
Each goes in as a file and as a dump of the shells of 3.40.1 and 3.53.4, as our export and our dump, and as a script.

[JSON from another generated column](last8-json-column-blocks-alter.md) and [dumps](last8-dump-import-recomputes.md) were right by then, and so was any table with no computed index.
What was left: with `s AS (json_array(j)) STORED` and `j` inserted as `json('[1]')`, a file's `[[1]]` came back as `["[1]"]`, with either index. The upgrade of a database of 0.1.0 or 0.2.0 did the same.

**Cause.** SQLite [does not store that a text was JSON](last8-inserted-json-drifts.md). So the value looked like an older SQLite's, and a table with a computed index had those computed again.

**Fix.** A table keeps its values if a stale one passes through a function that embeds JSON, and an input in its row is valid JSON. Stored JSON with no such input is still brought up to date.
The app may go on writing such values, so the table gets the trigger only if something rests on the column. The same now holds for a table that only has the layout of a protected one. The error names this cause too.

The shell's own `.dump` leaves generated columns out. It loads here as it does in the shell, with the string.

The tests fail without the fix. The script saw 12 changed values before, and none now.
An independent test of SQL found it again, in an import and in a real upgrade from 0.2.0. Its script holds for both.
