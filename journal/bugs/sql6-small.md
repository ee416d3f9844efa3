# A dump with `;` and CR in a comment is refused, and a set-aside parent key stops deletes

- **Promise:** P24, O19
- **State:** open
- **Test:** `transfer.KnownBugsTest.aDumpComesBackWhateverACommentInItsSchemaHolds` and `session.KnownBugsTest.aRowCanBeDeletedThoughItsTablesParentKeyIsSetAside`, expected to fail
- **Cost:** none

**Found by** an independent test of this round's SQL fixes. No fix was tried for either. Both give an error, and lose nothing.

**The dump.** A `--` comment in a schema that holds `;` and then a lone CR makes the database's own dump fail at import. By its text it cannot be told from
[a comment that swallows statements](import-comment-swallows-cr-lines.md), which lost rows with no error, so the refusal stays.

**The parent key.** A unique index that no longer holds after the upgrade is set aside. If a foreign key rests on it, SQLite answers writes to both tables with `foreign key mismatch`, deletes included.
The manual promised deletes, and now names `PRAGMA foreign_keys = OFF`. With two equal parent keys, a cascade could not tell whose children to delete.
