# Stored text that is not UTF-8, and Prisma's error codes

- **Promise:** P7
- **State:** fixed for text; Prisma's codes are a limit
- **Test:** `RequestsTest.textThatIsNotUtf8IsRefusedWithTheWaysToReadIt`, which failed before; for the limit, `e2e/known/prisma-lacks-code.mjs`, expected to fail
- **Cost:** a query that returned such text with U+FFFD now fails

Known bug 2.10, from a reading of the manual, has two halves.

Hrana's text is a JSON or protobuf string, which cannot hold such bytes. The server can do one of three things:

| Answer | Verdict |
|---|---|
| Replace the bad bytes | Releases up to 0.4.0 did. Two keys can then read the same, and an app that saves the row again destroys the bytes. |
| Send a blob | The bytes are right but the type is not, and a row that is saved again no longer equals its text. |
| Fail the statement | Chosen. The error names the column, and gives an expression for the bytes and one for the old reading. |

An `EXPLAIN` still gets U+FFFD, since SQLite shows a blob's bytes as text there.

Prisma's adapter maps an error by its `rawCode` alone. `@libsql/client` passes `undefined` for that with every error from a server, and its
decoder keeps only `message` and `code`. So no answer of a server can give `P2002`. This was read from the versions that `e2e` pins.
