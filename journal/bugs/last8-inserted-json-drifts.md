# A stored column that embeds inserted JSON changes at the next UPDATE

- **Promise:** D4
- **State:** open
- **Test:** `session.KnownBugsTest.aStoredColumnThatEmbedsInsertedJsonStaysInItsIndex`, expected to fail
- **Cost:** none

**Found by** the work on [stored JSON](last8-json-column-blocks-alter.md). With `s AS (json_array(j)) STORED`, inserting `json('[1]')` as `j` stores `[[1]]`. An `UPDATE` of another column makes that `["[1]"]`, and tells no index.

**Cause.** SQLite's own: the subtype of an inserted value reaches the expression, and is not stored. The plain 3.54.1 library changes the value too.

Our scan calls such a value stale, as an `UPDATE` does change it. So a dump and `ALTER COLUMN` of another column keep it, and an index or a `CHECK` that is made later brings our trigger, whose error wrongly blames an older SQLite.

**Not tried.** An index that is older than the row would need our trigger on such tables in every new database.
