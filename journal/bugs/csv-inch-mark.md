# A quote in a CSV header makes all columns one

- **Promise:** P33
- **State:** fixed
- **Test:** `CsvTableTest.aColumnHasATypeThatChangesNoValue`, `quotesThatMaySwallowRowsAreNeverGuessedAt`
- **Cost:** a file with tabs is read up to twice more

**Found by** the tester of the SQL dialect.

**How it showed.** A file with tabs, whose first column was named `size (")`, became one column of whole lines.

**Cause.** The search for the delimiter had a reader of its own, which took any quote for the start of a quoted field.

**Fix.** The real parser reads the header with each delimiter. The one that splits it and leaves the fewest quotes in the names wins.

The same tester saw a field that starts with a quote swallow the next rows, in a file with tabs and no quoting. Such a file fits both readings, so it is refused until `--quotes` or `--no-quotes` is given.

**Two holes in that fix,** from a later tester of the clients. One row that ended in a tab turned the refusal off, and a file of four rows was imported as two. The check wanted rows of one width, while the import allows blank fields at the end. It now allows them too.
And the header `name<TAB>size,"in"` was split at its comma, which leaves fewer quotes. Only quotes without a partner count now. Both cases failed first in the tests above.

**A third,** from the next tester of the clients. The header `Name;"Width ("")";Height` became one column, since the comma could win without splitting anything. It is now only the default, for a header that nothing splits.

That still split `a;net, EUR;"size ("")"` at its comma, so counting quotes is gone. The quoted fields are taken out of the header, and the manual's rule is applied to the rest. A quote opens a field only after a possible delimiter.
