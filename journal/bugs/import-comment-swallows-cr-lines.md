# A comment swallowed the rest of a dump that had CR line ends and one LF

- **Promise:** P20, P21
- **State:** fixed
- **Test:** `LineEndsTest`
- **Cost:** a dump that has a lone CR is scanned a second time, statement by statement; not measured

A lead of an independent test of clients. `CREATE TABLE t (a);<CR>-- rows<CR>INSERT INTO t VALUES (1);<LF>` was imported with no error and no row.

**Cause.** Line ends are converted only if they are all alike, since otherwise a CR may belong to a value. To SQLite a CR is space, so the file ran, but only LF ends a `--` comment.

**Fix.** A comment that would hide SQL behind a CR is refused, with its line and byte. One inside a `CREATE` that follows an LF stays, unless it hides the end of a statement:
SQLite keeps such comments in the schema, and a database's own dump must load.

**Dropped.** Converting such a file: with both kinds of line end in it, nothing tells which CRs are data.

Seven of the test's files were accepted, or refused for another reason, without the fix. On a real cluster the file above gave no row before it, and the error after.
