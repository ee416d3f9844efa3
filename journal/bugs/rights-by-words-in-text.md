# A token for tables is judged by words in its SQL

- **Promise:** the rules of docs/use/table-tokens.md
- **State:** fixed
- **Test:** `TableTokensTest.anInsertThatAutoincrementsReadsNoOtherCounter`, `wordsInStringsAndNamesRefuseNothing`
- **Cost:** none

**Found by** the tester of tokens.

**How it showed.** Within an insert into an `AUTOINCREMENT` table, a view that joins `sqlite_sequence` gave a hidden table's counter. And a granted statement was refused for having `sqlite_` or `pragma_` in a string or a name.

**Cause.** `Survey` excused SQLite's own reads of its tables if the statement's text lacked those words. A view can read a table that the text does not name, and a text can have the words and read nothing.

**Fix.** `AUTOINCREMENT` reads its counter in the program's prologue, where no query runs, so `Footprint` leaves that read out and no other is excused.
An `ALTER` or a `DROP` is excused unless its tokens include a query.

**Set aside.** Allowing one read for each write of `sqlite_sequence` would rest on SQLite emitting exactly one of each.
