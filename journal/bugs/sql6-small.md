# A dump with `;` and CR in a comment was refused, and a set-aside parent key stops deletes

- **Promise:** P24, O19
- **State:** partly fixed
- **Test:** `LineEndsTest.aDumpComesBackWhateverACommentInItsSchemaHolds`; for the parent key, `sql.KnownBugsTest.aRowCanBeDeletedThoughItsTablesParentKeyIsSetAside`, expected to fail
- **Cost:** none

**Found by** an independent test of this round's SQL fixes. Both give an error, and lose nothing.

**The dump: fixed.** A `--` comment in a schema that holds `;` and then a lone CR made the database's own dump fail at import. By its text it cannot be told from
[a comment that swallows statements](import-comment-swallows-cr-lines.md). So the dump now says so, in a comment line before that one definition, and the import heeds it. The test failed before.
Another tool's dump has no such line, and is still refused.

**The parent key: open.** A unique index that no longer holds after the upgrade is set aside. If a foreign key rests on it, SQLite answers writes to both tables with `foreign key mismatch`, deletes included.
The manual names `PRAGMA foreign_keys = OFF`. SQLite compiles a key only against a whole unique index, and with two equal parent keys there is none. Tried in the `sqlite3` shell:

| Try | Result |
|---|---|
| Build a plain index, and call it `UNIQUE` in the schema | Deletes compile, but a look-up finds one of the two rows, and `integrity_check` fails |
| A partial unique index that leaves one of them out | `foreign key mismatch` as before |

To run the delete with keys off unasked would leave orphans with no error.
