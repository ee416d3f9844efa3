# The `libsql` package lost its `foreign_keys`, and its savepoints

- **Promise:** P1, D3
- **State:** fixed
- **Test:** `e2e/src/api/native-libsql.ts`, "libSQL" in `e2e/src/host-names.test.ts`, and "behind a proxy" in `e2e/src/orms/foreign-keys.ts`
- **Cost:** a request of that client that changes the setting takes one more call to close its stream. Its `SAVEPOINT` outside a transaction is refused.

**Found by** an independent tester of clients, in plain use.

| How it showed | Cause |
|---|---|
| After `pragma("foreign_keys = OFF")`, or a script with it, a migration deleted child rows. | The edge [gave the URL that keeps the setting](sync-migrate-deletes-children.md) only for a lone statement that closed its stream. |
| After `pragma("foreign_keys = ON")` they stayed off. | That comes in a cursor, which did not take the URL back. |
| A token for tables was refused the `PRAGMA`, and then every write. | The URL was given though the statement had failed. |
| `SAVEPOINT` succeeded, and later writes committed one by one. | The client closes its stream after anything but `BEGIN`. |

**Fix.** The edge no longer guesses from the text. It holds the `close` back, reads the setting from the baton, and closes the stream itself. A `close` that would roll back statements which all succeeded gets an error.
A `public_url` with `http` and a port now counts as sure, since no TLS can end on that port.

**A wrong try.** We gave the URL in a cursor's answer too. There the client appends its path after the query, and its next request got 400.

**A slip.** We believed that this client cannot tie its stream, since it rejects temporary tables. The fix's tester did so with `defer_foreign_keys`, and the setting was lost again. The edge now reads it from such a baton too.

**Behind a proxy.** With no sure URL, a script that turned foreign keys off and did other work had that setting for itself. We thought that refusing it would refuse every dump. But a dump ends with a `COMMIT`, so the host now [refuses the others](../foreign-keys-off.md).
