# Stored text that is not UTF-8, and Prisma's error codes

- **Promise:** P7
- **State:** a limit
- **Test:** `e2e/known/known-bad-text-and-prisma-codes.mjs`, expected to fail
- **Cost:** none

Known bug 2.10, from a reading of the manual, has two halves. Neither was changed.

Hrana's text is a JSON or protobuf string, which cannot hold such bytes. The server can replace them, send a blob, or fail the query. P7
promises the first, and 923f892 documents it with `CAST(x AS BLOB)` as the way to the bytes, so either other answer would break released
programs. The stored bytes are never changed, and exports keep them.

Prisma's adapter maps an error by its `rawCode` alone. `@libsql/client` passes `undefined` for that with every error from a server, and its
decoder keeps only `message` and `code`. So no answer of a server can give `P2002`. This was read from the versions that `e2e` pins.

**An attempt that failed.** 44cdffbb failed each statement that would return such text, with an error that named the column. A tester showed that plain use reaches it, with no import or `CAST`.
One emoji that JavaScript had cut in half, in valid JSON, made `SELECT doc ->> 'preview'` fail for all rows, and `DELETE … RETURNING` could no longer empty a queue. `printf('%.4s', 'café')` failed too.
0.4.0 answers all three and promises U+FFFD, so the refusal was taken out.
