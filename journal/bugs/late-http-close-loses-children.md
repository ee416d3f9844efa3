# A driver closed the PRAGMA's stream in a later request, and a DELETE cascaded

- **Promise:** P1
- **State:** fixed
- **Test:** `ForeignKeysOffTest.overHttpNoRequestOfAStreamMayEndWithThemOff`, and the real 0.3.0 in `e2e/src/orms/foreign-keys.ts`
- **Cost:** no stream over HTTP can keep the keys off without the token

**Found by** an independent tester. `PRAGMA foreign_keys = OFF`, `DELETE FROM parent` and `PRAGMA foreign_keys = ON` gave no error, and the children were gone.

**Cause.** [The refusal](../foreign-keys-off.md) needed the close in the `PRAGMA`'s own request. These two drivers await the answer, close the stream in another request, and do not read the answer to that.

## Go's client

`libsql-client-go` closes its stream whenever `database/sql` reuses a pooled connection. We read that in its source at 9d5d30a, and the tests replay its requests. We have not run the driver itself.

**Fix.** The edge knows the client by `x-libsql-client-version`, and marks a request of it that has no baton with `Grant.may_close_unseen`. The host treats that mark as a close, so there is still one rule.
A host of 0.5.0 ignores the mark and behaves as before, so it needs no level.

| Option | Verdict |
|---|---|
| Mark every request of that client | It would refuse every `db.Conn()`. A request with a baton has not been through the pool, so its program holds the stream. |
| Mark only a stream's first request | Chosen. The first request of a `db.Conn()` is the same as the pool's, so it is refused too. |
| Carry the setting in `base_url`, as for the Rust client | On paper: the URL stays with one pooled connection. The `DELETE` may get another, and the app may later get the one with the keys off. |

Versions from August to November 2023 close in the same way but send no header, so they share the open case.

## The old Kysely dialect

Version 0.3.0 opens a stream of `@libsql/hrana-client` 0.4 for each connection that Kysely acquires, and closes it at the release. A lone statement acquires its own. But `db.connection()` keeps one, and works rightly today.
Both go through the same code, so the `PRAGMA`'s request has the same head and body in both. Version 0.4.1 closes in the same request, and is refused.

| Option, all on paper | Why not |
|---|---|
| Know the library by its marks: `node-fetch` as the agent, no JSON content type, and `"baton": null` | They are the marks of `hrana-client` 0.4, not of the dialect. It would refuse that library's streams, and `db.connection()`. Outside Node the same dialect would have another agent, so the bug would stay open there. |
| Refuse unless the client is known to keep its stream | It would refuse every `hrana-client` stream, and each program that speaks the protocol itself. |
| Fail the close | The client drops that error, and has sent the `DELETE` without waiting. |
| Fail the connection's next request, as on a WebSocket | The close and the `DELETE` are in flight together, so they need not share a connection or an order, and a proxy mixes clients. |
| Refuse other streams' cascades after an unused `PRAGMA` | That is the [note that we deleted](kysely-migration-deletes-children.md). It refuses the app's own deletes, has no right end, and is lost with the leader. |

So it stayed open in 0.6.0. Release 0.7.0 refuses both kinds of program, by [one rule for HTTP](../foreign-keys-off.md#one-rule-for-http), which also replaced the rule for Go's client.
