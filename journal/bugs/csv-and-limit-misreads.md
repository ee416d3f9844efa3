# A CSV import and `DELETE … LIMIT` could take the wrong values or rows

- **Promise:** P19, D4
- **State:** fixed, and never released
- **Test:** `CsvTableTest.aColumnHasATypeThatChangesNoValue`, `ForeignSyntaxTest.aKeyTellsRowsApartThoughItsColumnIgnoresCase`
- **Cost:** a limited write scans a `WITHOUT ROWID` table whose key is not `BINARY`

An independent test found these in the hour after they were built.

| What happened | Cause | Fix |
|---|---|---|
| `Artikel;Preis, netto` was split at its comma. | The commonest delimiter won, and a tie went to the comma. | A tab or a semicolon in the header comes first. A wrong guess then gives rows that are too short, which is an error. |
| `sep=\|` gave one column. | The line was skipped, and not obeyed. | It is obeyed. |
| 12345678901234567.89 was rounded. | A number's length stood in for its precision. | A column is `REAL` only if the nearest real has every written digit. |
| `LIMIT 1` deleted two rows. | The key was compared by its column's collation, which was coarser than the key's own. | Keys are compared as `BINARY`. |
