# `migrate()` on a libSQL replica deleted the children of a rebuilt table

- **Promise:** both of Turso's clients work, and acknowledged writes survive
- **State:** fixed
- **Test:** "a libSQL replica's writes" in `e2e/src/sync.test.ts`
- **Cost:** requests with the header `x-libsql-client-version` leave the edge's short path. Not measured. Outside `migrate()`, the `PRAGMA` is refused below level 5, and for a client that uses neither the edge's `https` URL nor its own address.

**Found by** an independent test of replicas. A migration copied, dropped and renamed a parent table, and succeeded. Every row of its `ON DELETE CASCADE` child was gone.

**Cause.** The client sends `PRAGMA foreign_keys = off` and `close` in one pipeline, and runs the migration on a new stream.

**Fix.** The client keeps an answer's `base_url` from one stream to the next. So the edge answers that pipeline with its own URL and `?foreign_keys=off`, and begins the streams that come there with the setting.
`PRAGMA foreign_keys = on` takes the parameter away. A wrong URL would strand the client, or send its token in the clear, so the edge refuses the `PRAGMA` unless it is sure of its address.

**A slip in the first fix.** It took any `Host` with a port and no proxy's header for a direct client. A tester of the fix put a bare TLS terminator on another port than 443, and the token crossed the wire in the clear.
The edge now gives an `http` URL only if the `Host` is the very address that the request came to.

**The refusal stopped apps that had started on 0.4.0,** if they migrate at each start behind a proxy, or during the upgrade. The client describes a statement first, and keeps its stream after one that has a column.
So where the edge has no URL to give, it describes `migrate()`'s own `PRAGMA` as having one, and the migration runs on the stream that has the setting. A lone statement that would end that stream is refused.

**Options that were reasoned through and dropped.**

- Refuse the `PRAGMA`, always or where the schema has an `ON DELETE` action. An app that migrates at each start would no longer start.
- Refuse only a `DROP TABLE` that cascades. A migration's `DELETE` or `REPLACE` would still cascade.
- Keep the setting with the TCP connection. A proxy shares those among clients.
