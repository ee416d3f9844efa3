# The D1 binding

An app that came from D1 had to rewrite every query for another client. `d1/` gives it the same object instead. It is a client alone, so the server did not change.

## How it was compared

`e2e/src/d1/cases.ts` runs about 100 steps through the binding, Drizzle and Kysely. Local D1's answers were recorded with Miniflare 4.20260426, and the tests compare with that record, so CI needs no workerd.
Errors are compared by D1's prefix and SQLite's words. The package was also run once inside a Worker.

| Choice | Why |
|---|---|
| Plain `fetch`, and not `@libsql/client` | That client drops `rows_written`, which is what D1 calls `changes`: it includes triggers and cascades. |
| Every call is a transaction, even one statement | D1 undoes the first rows of an `INSERT OR FAIL`. A read is still a lone read. |
| Numbers are bound as reals | D1 stores 7 in a `TEXT` column as `'7.0'`, so an imported database has that, and an integer would not match it. |
| `BEGIN` is refused in the client | Drizzle's `transaction()` sends it as a call of its own. It would succeed, and the statements after it would commit one by one. |
| It splits scripts itself | D1's `prepare` takes several statements. Hrana's script takes no arguments, gives no rows, and could hide a `COMMIT`. |
| A write has a key, and a read has none | A key takes a read off the fast path. |

## What a tester found

- `last_insert_rowid()` in a later call silently gave 0. D1 has one connection for all callers, which no client can imitate, so it is refused.
- `exec` first took a script, which seemed a superset. D1's form is one query to a line, with no semicolons, and that was a syntax error.
- A write whose first try had no answer, and whose last got 429, read as not applied.

## Differences that the record leaves out

Flotilla's newer SQLite spells a real of over 15 digits differently as text. Local D1 refuses a comment after the last semicolon, and fails internally on `INSERT OR ROLLBACK`. The binding runs both.
